# An agent whose backlog had begun to expire sent nothing more, and ended

**Found by** a campaign of snapshots, after `accept-loss`. An outage that outlasts the retention does the same: 0.7 saved no row in the 20 s after such a cut had healed.

**Cause.** Each refusal counted as a failure of its node, which was then left alone for up to 0.6 s, and live batches waited behind the expired ones. The first of those with rows also failed the writer.

**Fix.** "Older than the site keeps" pauses no node. That batch goes to the others, and returns to the first only after one of them has failed.
An agent that reads a pipe, a file or Atlas names an expired or damaged batch, and goes on. In the script it set 975 aside, and was live within 17 s.

**What still ends it.** A batch that is under 5 s old and has expired shows a wrong clock. An agent for routes may have lost a withdrawal, which only its next start makes up for. A Java writer throws as before, unless its listener says to go on.

**Not chosen.** Sending the newest batch first would be quicker still, but a site that holds windows for the rest of the backlog could then stop waiting.

**Tests.** `SpoolTest.aWriterThatMayGoOnGetsPastBatchesThatHaveExpiredOrAreDamaged` and `AgentProcessTest.aDamagedFileInTheSpoolEndsNoPipe`.
