# `token revoke` accepted a host's directory

**Found by** an independent test of operations. The change reached no other host, and the next copy of the directory undid it.

**Fix.** `token issue` and `token revoke` refuse a directory that has a `host.toml`.

**Test.** `test_token_commands_refuse_the_directory_of_a_host`.

**Cost.** None.
