# Copying a host's directory again killed its nodes

**Found by** an independent test of the documented steps after `rekey`: `cp -a` over a running host ended nodes with SIGBUS.

**Cause.** `cp` truncates each file before it writes. Nodes map the model files, and truncation removes even private pages.

**Fix.** On a host, the store maps its own copy in `mapped-model/`, which the operator's directories do not have. If it cannot
write one, or the file is below 1 MiB, it reads the file into memory. Always doing that was rejected: a host's processes would share no pages.

**Cost.** A host stores each model file that it loads twice, and the first load also writes it.

**Test.** `test_overwriting_a_hosts_file_does_not_reach_a_view`.
