# After a power loss, a saved batch in the spool kept the site waiting

**Found by** a test of ours, and it was a known issue. The site waited 10 s for the lost run.

**Cause.** A writer asked where its last run had ended only if its spool was empty. The question went through the spool, and a backlog must not leave before the new run has begun.

**Fix.** The question goes past the spool, and is about time before the oldest unsent batch. So it overtakes nothing.

**Cost.** After a kill, a start during an outage waits 2 s for the answer, with a backlog too.

**Test.** `ClientTest.alsoIfASavedBatchIsBackInTheSpool`.
