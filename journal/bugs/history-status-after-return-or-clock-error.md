# History's status was wrong after a node's return, or at a node with a wrong clock

**Found by** an independent test of the core. A node that returned after minutes made `complete` rows `pending` for up to 6 minutes. A node
2 minutes behind omitted a finished period, and one 15 minutes ahead called a future period a `gap`, both with `is_complete: true`.

**Cause.** The returning node still had the period's first samples, and no manifest. Reads were dated by the answering node's clock alone.

**Fix.** Each node also returns the time of each shard's newest sample, which a majority of clocks has dated. A whole row stays `complete` once its
shard is 60 s past its end. A period after the newest sample is `pending`. A view that the local clock has cut short of a finished period is not complete.

**Cost.** One more listing of the samples for each read. Without any sample, as long after all heads have stopped, the local clock still decides.

**Tests:** the last three in `tests/history/test_reader.py`.
