# The console said "Stopped" too early

**Found by** an independent test of the console, in three cases.

- Polled inverters kept caps of 16 kW under a green "Stopped". Either the readings predated the caps, or direct homes offset them.
  The console then ended its zero posts, and the offset expired. It looked only at `metered_mw`. A Stop is now complete only with no
  `polled_mw` and no overshoot, and posts zero until then.
- A second press of Stop forgot the client that the first had replaced, and showed its renewal as "Running again". A Stop now remembers the
  newest foreign target that has not expired.
- While a third of the homes rebooted, the others metered 0, and the plant was at -1.75 MW. A Stop now needs the meters of 95% of the homes.

**Cost.** With more homes offline, a Stop ends as "The target has ended". With polled homes, a Stop posts every 4 s for up to a poll interval longer.

**Tests.** `test_stop_is_complete_only_if_nearly_all_homes_are_metered`,
`test_stop_is_pending_while_polled_homes_have_caps`, and `test_stop_lasts_until_meters_show_it_and_yields_to_a_script`.
