# The console omitted warnings, and showed wrong periods and states

**Found by** the independent test of the console. The tests are in `tests/api/test_console_states.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A block above the capacity, or a target on top of a block, got no question | only a target alone was compared | one comparison for both, in which polled homes serve only the block |
| A limited token saw another resource's settlement | the router kept the earlier token's views | a change of token clears them |
| A change of resource failed once the serving node had died | it loaded the page from that node | it loads it from the last node that accepted a request. A reload still fails, because the browser asks the dead node |
| The export and "Its cells" had another period than the screen | both computed "the last hour" again | both use the report's own times, which the screen now states |
| `?home=3` was ignored | the filter had only the kinds with children | it has all three |
| An emergency stop looked like 0 kW, and no feeder's row named a limit | the tables omitted them | they show them |
| A running block showed as scheduled after a reload | the table was drawn before the server's time was known | it is drawn again with each status |
| "None has been found" before any device was tested | wording | the note says which devices are tested |
| 1,984,566 Wh showed as 1.99 MWh, and 4.1 kWh as 0.0040999999999999995 MWh | two roundings; a binary quotient | one rounding; 15 digits |
