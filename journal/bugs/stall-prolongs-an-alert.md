# A brief stall of results prolonged alerts

**Found by** `checks/campaigns/rules-by-the-manual.py`, at a load of over 100. An alert still fired 78 s after its last row. That run recorded no lag, so the link is inferred; the campaign now prints its late windows.
On real nodes, a stall of 6 s made an alert last 116 s. A restart of one console node did not, in two runs.

**Cause.** Any result that was 2.5 s overdue gave alerts a new lease of 60 s. Alertmanager keeps the longest lease, so the windows that followed couldn't take it back.

**Fix.** A stall renews a lease only once it has lasted 15 s, or the lease has under 10 s left. Rows that come once a minute already relied on those 10 s.

**Test.** The script of this name and `FiringAlertsTest.aBriefStallProlongsNoAlert`, which failed before. `orThroughAStallOfAnyLengthAtAnyTime` guards against a second notification.

**What remains.** A longer stall still prolongs alerts, and `norDoesALongOne` is expected to fail. A node can't know when a stall will end, so a lease that holds an alert reaches beyond that end. It is 60 s long so that it outlasts a restart.
Only resolving the alert could cut it short, and a node that lags would then undo what the others have said.

**Cost.** If every alerting node dies within a stall's first 15 s, an alert whose row has already gone may resolve at its usual time.

## The other campaign's model was wrong

`alerts-against-a-model.py` called rule 37's alert false in the same hour. Its seed has that rule met while muted, deleted, made again unmuted with the same condition, and then given another threshold.
The model took the mute from the second in which the rule was last met, and so muted the alert again. The manual keeps only a *muted* alert muted, and on real nodes the recipe did just that with those edits.
The model now takes the mute from the last second in which the rule had its condition, as the other campaign's does. It also compares every row, so such a difference can't pass for lag again.
