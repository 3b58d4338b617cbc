# Exports timed out behind queries that were catching up, and behind exports that waited for a dead trio

**Found by** our own run with 197 paused queries, in which three exports timed out as those resumed. The second part was a lead of an independent tester of saving (a model).

**Cause.** The background was one queue. Each step of an export, of 256 KiB, waited for a task of every query that was catching up, at a quarter of a core.
Apart from that, a node had two places for fetching exports' pages, and a fetch kept its place for as long as it waited for a dead trio.

**An earlier attempt** let only one background task for each core wait. It slowed a catch-up across an ocean, and was taken back.

**Fix.** Exports have a priority of their own, just above the background. They are paid from the background's budget, and take at most half of it while replays wait, so neither starves the other.
Each site that a node serves has its own two places for fetches. Exports of one site still take turns, but they need the same trios anyway.

**Tests.** `RunQueueTest`: beside 200 catch-ups on a full machine, an export gets no step in 10 s in the old queue, and about a hundred in its own.
`BatchesTest.exportsThatWaitForOneSitesTrioHoldUpNoneOfAnotherSite` timed out before. We did not repeat the run with 197 queries.

**Cost.** While an export runs on a full machine, replays go at half their speed.
