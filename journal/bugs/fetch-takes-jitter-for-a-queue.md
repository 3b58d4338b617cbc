# A fetch crawled over a wide link with jitter

**Found by** the author (a model) of [the fetches' own rate](table-fetch-delays-protected-query.md), in virtual time. No release had it.

**How it showed.** With 100 ms of jitter, a table of 8 MB had not come after ten minutes.

**Cause.** Any answer with 30 ms of delay lowered the rate.

**Fix.** `Jitter` measures how much the delay keeps reversing, and the rate discounts that. [The options](../fetches.md#jitter) show the cost.

**Test.** `FetchTest.jitterAndRandomLossDoNotPassForANarrowLink`. Four of its cases took over two minutes before.
