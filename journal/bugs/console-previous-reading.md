# The previous target's reading confirmed the next one

**Found by** an independent test of the console. "At baseline" showed beside 18.2 MW metered, and "On target" for -108
MW beside +17.1 MW.

**Cause.** The newest reading was compared with its own report, with that report's tolerance.

**Fix.** A reading confirms the active report only if every report since expects the same power, within the active
report's tolerance.

**Cost.** A target that changes by more than the tolerance at every post shows "Not yet metered" throughout.

**Test.** `test_reading_of_an_earlier_target_confirms_nothing`.
