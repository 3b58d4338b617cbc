# After a power loss, the site waited for the agent's last run

**Found by** an independent tester (a model). Results stood still for 10 s after the restart.

**Cause.** The spool's note of its newest batch was old or empty, so the run's `last` batch was refused or never made.

**Fix.** The note is synced once in each run. A run that finds an interrupted one and no backlog first sends an empty millisecond there, and a 409 tells it the true end. Asking beside a backlog too was tried: the `last` batch then missed the late lane, and held up live ones.

**Test.** `ClientTest.afterAPowerLossItEndsThatRunWhereTheSiteSays`.

**Cost.** One more request after a kill, awaited for up to 2 s. If the power loss brings back the file of a batch that was saved, the site can still wait.
