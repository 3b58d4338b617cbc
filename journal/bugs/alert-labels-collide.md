# Columns with names outside ASCII became one label

**Found by** an independent tester of the clients (a model). Rows for Oslo and Lima gave one alert, which named neither.

**Cause.** Each such character became `_`, and the later column overwrote the earlier. Columns named `alertname` or `braid_row` were overwritten too.

**Fix.** A name that is taken gets a number. Names are given once for all the columns, so a null doesn't move them. Escaping the characters was rejected: it would rename labels that work today, which routes and silences match.

**Test.** `FiringAlertsTest.eachColumnKeepsALabelOfItsOwn`.

**Cost.** Alerts whose columns collided get new labels, and so notify once more at the upgrade.

**Rerun.** The tester's script got an alert for each city.
