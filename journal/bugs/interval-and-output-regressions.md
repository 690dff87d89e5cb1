# Stricter intervals and staged output broke valid input

**Found by** the independent test of the fixes to files and model changes.

| symptom | cause | fix |
| --- | --- | --- |
| A row of 90 minutes among rows of 30 got three times its power, and so too high an export limit | any row an hour longer than its neighbours was a clock change | only without UTC offsets, and only at an hour at which some zone changes |
| Readings of one minute that end at :59 became 60 rows each | only multiples of 5 minutes were rounded | a length one second short of a multiple of 10 seconds is rounded too |
| Intervals such as 00:01 to 00:30 were refused when daylight saving ends | the repeated hour had to start on the hour | it may start within its first interval |
| `--output /dev/stdout` was refused | output is staged and renamed | a pipe or character device is written directly |

**Not covered.** Without offsets, a real row that is an hour longer and spans such an hour of the night still reads as a clock change. The table cannot tell them apart.

**Tests.** `tests/grid/series/test_intervals.py`, and `test_output_may_be_a_pipe`.
