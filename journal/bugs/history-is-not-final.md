# History that was marked complete was wrong, or changed

**Found by** independent tests of the API and of the clients' record.

| how it showed | cause | fix |
| --- | --- | --- |
| One flipped bit on one replica gave 26,536 Wh for 10,152, in 15 of 60 reads. | A reader verified a file again only after its modification time changed. | There is no such cache. Each read verifies the files of the periods in which a row has no equal copy on another node. |
| After an outage, a complete response had 106 s, and later 171. A moved cell's had 49 s, and then 300. | Any manifest counted as proof of a summation, and `partial` outranked `pending`. | A shard's period is pending while it is open, or any node has a sample that no manifest lists. A whole row waits for its own shards, and any other row for all. |
| After a 13 s stall, a complete row flipped between 2,687 and 2,958 Wh, and cells did not sum their homes. | Summations with and without a missed sample have the same `observed_s`, and ties fell to the order of replies. | Rows store `sample_count`, and the copy from the most samples wins, in reads and in merges. |

**Cost.** A period becomes complete up to 10 s later, when every replica has fetched its manifest. If a shard's samples stop inside
a period, its rows are pending for 6 minutes. With one replica, each read verifies its files.

**Format.** `sample_count` is a new column. It is null in older files, which rank below newer ones.

**Tests.** The last four of `tests/history/test_reader.py`. In `test_spool.py`, one expected value now includes its shard.

**Caused by the fix,** and found by an independent test of the upgrade: a null `sample_count` ranked lowest, so a returning node's 43 s of
samples replaced a row of 0.4.0 with 237 s. Where a copy has no count, `observed_s` decides again
(`test_copy_without_a_sample_count_yields_only_to_one_that_covers_as_much_time`).
