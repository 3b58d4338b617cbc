# A query that waits got 409 for a table with a baseline

**Found by** `SharedTableTest.queriesWithAnyAllowedLatenessSeeTheTable`, which was then eased.

**How it showed.** With a retention of 60 s, a lateness of 20 s was refused or not, by the age of the baseline.

**Cause.** Such a reader gets each late row some windows sooner than the baseline's writer. It replayed the difference from before the baseline only to get those rows, and that input may have expired.

**Fix.** The rows arrived after the baseline, so the logs have them. If the replay is impossible, the baseline names those `MissedArrivals`, and the version's first frames take four windows of them each.

| Other options | Why not |
| --- | --- |
| Keep more input behind each baseline | A lateness can be a day, and held input is exempt from `retention_size`. |
| Put them all in the first frame | It would have no bound. |
| Replay empty windows that carry only arrivals | An aggregate with no key gives a row for an empty window. |

**Test.** That test in its earlier form, and `LatenessTest.aBacklogReachesTheTableOfAQueryThatWaitsForLongerThanInputIsKept`.

**Cost.** Such a query begins a quarter of the difference later. A baseline has one more field. The 409 remains while a region is being rewound, or if the same site stage feeds a table that begins during those frames.
