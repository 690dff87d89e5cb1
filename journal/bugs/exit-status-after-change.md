# Commands exited with 2, "nothing was changed", after a change

**Found by** two independent reviews of the API and the command line.

| how it showed | cause | fix |
| --- | --- | --- |
| `limit set`, `dispatch --hold-s`, `model apply`, `recover` and `drain` exited with 2 if their token expired after they had taken effect. | The status followed from the last error alone. | Any error after the effect gives 1, and the message names the effect. |
| `model apply` exited with 2 if its change activated and another began before its next poll. | It looked only at the newest change. | It succeeds if its model is the active one. Otherwise it exits with 1. |
| `status` in the directory of a stopped `up` exited with 2. | `up` deletes `client.json`. | It exits with 1, as for any unavailable cluster. |
| A name that is not UTF-8 gave a traceback. | Nothing checked it before it was encoded. | It is bad input. |

**Cost.** None. `test_hold_renews_the_target_until_it_is_refused` expected 2 after three dispatches, and now expects 1.

**Test.** `tests/cli/test_exit_codes.py`.
