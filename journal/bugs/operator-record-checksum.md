# A damaged operator record was logged as true

**Found by** an independent test of the operator's tools, from the code.

**Cause.** The file of an uncommitted operation was plain JSON, so damage that left valid JSON passed.

**Fix.** The file holds a checksum. A damaged one is reported and kept, as one that does not parse. Files of earlier releases are still read.

**Test.** `test_damaged_record_that_is_valid_json_is_not_logged` changes each byte in turn.
