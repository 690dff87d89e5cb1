# An unread inverter's falling power refuted a working meter

**Found by** CI: `test_battery_serves_the_home_while_its_solar_inverter_sleeps` failed in most runs. It was an unreleased regression.

**Cause.** The silent inverter's power fell while the battery's rose, so the meter moved against the power that the gateway could read. That counted as a reversed meter, and the home lost its load's credit for about 8 s.

**Fix.** An opposite step counts only while every inverter is read. Power that rests on an unconfirmed load is still capped, which covers a reversed meter meanwhile.

**Cost.** A meter that reverses while an inverter is unread is found by that cap, not by the first step.
