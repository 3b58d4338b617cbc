# Rows that came just after a long freeze got old times, or were refused

**Found by** two independent testers of the clients (models), by reading.

**Cause.** A `StreamWriter` stamps no row over 60 s after its batch began. After a longer freeze or sleep, a row that came before the next cut got that time, and was late.
`probe.py` made one batch of the whole sleep. Over 5 minutes a site refuses that, with its rows.

**Fix.** The writer's row waits for the cut. `probe.py` covers the time in spans of two minutes, and at most the last hour, as the writer does.

**Tests.** `ClientTest.aRowThatIsAddedJustAfterALongFreezeGetsThePresentTime` and `PythonProbeTest.aLongSleepCostsNoRow`, which failed before.

**Cost.** That one `add` takes up to 250 ms.
