# A console for the desk and the network engineer

The 0.2.0 console had one overview for everybody. A target could lapse with no notice in three ways, two
consoles could replace each other's targets while both said "On target", and nothing led to the worst cell.

## Who controls the plant

| option | result |
| --- | --- |
| an exclusive control lease in the dispatcher | not built: released clients would get a new refusal, and Stop would need an override |
| each report names its `client_id`, and a console yields | chosen: one field, and one read before each renewal |

If two consoles race, the one that posted last goes on and the other shows a notice. A script never yields,
so two alternating clients show as "Contested". The first version had two flaws, both found by reading it:
a slow read blocked the renewal, and a tab that woke from suspension posted its old target again. The read
now has a 2.5 s timeout, and a gap of 12 s ends the renewal. Confirmations are inline, because `confirm()`
blocks the thread that renews.

## Rankings

| option | result |
| --- | --- |
| add the worst elements to every summary | not built: it costs every round, whether or not anybody looks |
| rank the stored history | not built: up to 5 minutes old, and empty after a start |
| run the history's sampling kernel for one second, on request | chosen: no cost while unused, and one definition of curtailment |

A ranking of 3,000,000 homes takes 0.61 to 0.65 s at the median, whatever the axis. That is the node's read
throttle: 12 shards at 50 ms each. The network screen sends several such reads, which passed the console's
1 s hedge delay, so it repeated them at other nodes. They now hedge after 20 s.

A head first ranked its shard in one step, which a dispatch cannot interrupt. It now takes 5 feeders a step.
Only that version was measured: `up --preset ruvela` on a 32-core machine under other load, with one client
ranking all homes without pause, in alternating runs of 12 targets at random times.

| rankings | median dispatch (ms) | slowest (ms) |
| --- | --- | --- |
| none | 25, 24, 25 | 34, 39, 29 |
| continuous | 26, 28, 25 | 38, 43, 31 |

The cost of this choice is that "most curtailed" means now, not over a day.

## Failures

- Playwright 1.66 starts Firefox ESR 153 over WebDriver BiDi, but always sends
  `emulation.setMediaFeaturesOverride`, which that version lacks. The Firefox test uses Marionette.
- A double-click on "Kill a head" gave one request in the test. The first click cleared a message, the page
  shrank, and the second click missed. Messages now keep their height. The server refuses a second kill.
- Sorting on every refresh would move rows under the reader, so a table sorts only when asked.
- Slicing the sample by cell gave a home's view the power of its cell's first home. The test that compares a
  home's view with its row in the cell caught it.
