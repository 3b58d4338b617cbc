# One node's wrong clock emptied its answers

**Found by** `checks/campaigns/answers.py`, at its first step.

**How it showed.** A node's clock was fast. Asked about `ts > now() - INTERVAL '15 seconds'`, it gave no rows, with status 200.

**Cause.** Sites had learnt to go by their trio's clock, but the asked node took `now()` from its own. That time also says which windows an answer must wait for, and which results of a stopped query have expired.

**Fix.** `ClockCheck` compares the node's clock with its four nearest, when a question comes, and again after 30 s or a step. The trio's clock would not do, since a console node may have no seat. The placer's would make results wait for a majority.

**Test.** `ClockCheckTest`, and `CoverageTest.theSitesClockSaysWhatMustBeSealed`.

**Cost.** Two kinds of message. A node that hears fewer than two others waits 2 s in every 30, and then goes by its own clock.
