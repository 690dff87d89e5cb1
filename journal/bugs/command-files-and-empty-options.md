# Commands refused ordinary files, cut their output, and took an empty time for now

**Found by** the independent tests of input files and of the documented commands.

| case | cause | fix | test |
| --- | --- | --- | --- |
| `schedule set` refused a byte order mark and UTF-16 | it decoded the bytes itself | it uses the tables' `read_text` | `test_schedule_file_may_have_a_byte_order_mark` |
| `schedule add --starts-at ""` started a block at once | an empty text counted as no option | it is refused, as is `desk --start-at ""` | `test_empty_start_time_is_refused` |
| a failed write cut the earlier table of `envelopes` | it wrote in place | it and `compare` use `stage_output` | `test_failed_write_leaves_the_earlier_outputs_whole` |
| NEM12 kept only one of two meters with one suffix | the later one counted as an update | two meters may share a suffix on one day only | `test_two_meters_may_share_a_suffix_only_on_the_day_of_their_exchange` |
| the sample in `history.md` failed | it needed pandas and pyarrow | it uses Polars | `test_sample_keeps_the_best_copy_of_a_row` |

**Cost.** `--output` of `envelopes` and `compare` must be a regular file, in a directory that the user can write.
