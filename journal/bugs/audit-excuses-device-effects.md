# The audit excused four effects of devices

**Found by** the independent test of the envelopes, with a power flow of its own, and by a review of the checks that became looser.

| the audit passed | cause | now, on 0.6.0's product |
| --- | --- | --- |
| 1.149 pu after an import dispatch behind a regulator, and 0.932 pu under a cloud | Load alone kept the true tap, and a replay of the last 48 s undid every tap change | 48 and 56 voltage violations |
| 105% of a spur's rating | No corner had export below a branch and import beside it | 6 findings, the first at 101.1% |
| 1.113 pu after one load of 7 kW ended | Any change of load was an excuse, although one is reserved | fails in that physics step |
| an overload under export, of a branch that load alone left at 99% or less | The excuse did not ask whether load fills the branch, and an MV branch took the largest voltage ratio of its feeder | a scripted case fails |

**Fix.**

- A second set of controls runs on load alone. A case is compared with load alone at the tap nearest to its own that load alone has, or could rest at.
  Its own tap alone was rejected: inside the band, history decides the tap, and a step either way is nobody's fault.
- A replay moves the true tap back only as far as load alone has moved its own. The allowance of 0.01 pu for a pending tap needed only the
  *case* to be out of the band, which nearly every corner is. Now load alone must be.
- Each round checks both uniform corners at the tap to which the other leads.
- `spurs.py` ranks branches by their export current at the voltage that import elsewhere leaves, and solves the first two. Solving all would take a power flow a branch.
- `load_step.py` applies only the cell's largest change of load, clipped to the reserve, to each recent state. The reserve holds at expected powers,
  so the voltage must also fail at three samples of recent device power. Sun that returns just as a load ends is the emergency band's case.

**Not checked.** Spurs and reversals for defaults alone. A load step in the first 12 s of a model, or a poll or two with polled homes.

**Cost.** None to dispatch. The audit keeps 24 bytes more a home, and solves a shard with a regulator twice in each step.

**Tests.** `test_regulators.py`, `test_spurs.py`, `test_load_step.py` and `test_full_branches.py` in `tests/audit/network/` script each rule.
`test_weak_networks.py` runs the product on the four networks.
