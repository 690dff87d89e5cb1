# A complete Stop was reported as failed

**Found by** an independent test of the console. A target that another client posted after a complete Stop turned it
into "Not stopped".

**Cause.** `describeProgress` looked for another client's report before the settled one.

**Fix.** A settled Stop fails only if it replaced another client's target, and a client posts within its validity. A later
target reads "Running again", which is neither a success nor a failure.

**Failed attempt.** The first fix kept "Stopped" unless the same client id renewed. An independent test then saw "Stopped" beside a
loop of `cellvpp dispatch`, which takes a new id for each post.

**Cost.** None.

**Test.** `test_stop_is_never_shown_as_complete_beside_another_target`.
