# A far site that restarted accepted a revoked token for a moment

**Found by** an independent tester of the overlay (a model). A site 300 ms away started on one core, and let a revoked admin token in for 0.7 s.

**Cause.** A node that can reach no member takes its neighbours' word after 2 s. Those seconds were counted from before it opened its logs, so they were over before a far member could answer.

**Fix.** The wait is counted in rounds of questions, which a busy loop doesn't use up. It lasts 2 s and four of the longest round trips to a member.

**Test.** `MembersTest.aFarSiteThatStartsSlowlyWaitsForTheOthersWord`.

**Cost.** A site that restarts while it is cut off refuses tokens for up to about 2 s longer.

**Rerun.** The mended copy of the script holds.
