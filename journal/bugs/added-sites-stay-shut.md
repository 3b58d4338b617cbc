# Two sites that were added under faults stayed shut for over a minute

**Found by** the simulator: one of 700 fresh seeds on 78179cb5 failed with `no-export`. Replay it there with `bin/braid simulate --seed 41000351 --sites 2 --storms 1 --storm-seconds 15 --trace`.

**Cause.** The change that admits the sites was given up twice, with a pause of 30 s each time. The third try succeeded just as the check's time ran out. That one site was suspended played no part.

1. Queries were created while the first try was under way, so it could not end. It was given up as if consoles had not answered.
2. The second try's version took 3.7 s to reach one site. [An earlier fix](added-site-never-opens.md) doubles the patience of 3.5 s for that, but one small query's renewal had succeeded in between, and reset it. That can repeat for ever.

**Fix.** A try that a new query has overtaken is released at once, and begun again with that query. Only a renewal of as many queries as the one that was given up resets the patience.

**Tests.** `FeedsTest.aQueryThatIsCreatedJustThenDoesNotKeepAnAddedSiteShut` and `thoughASmallerChangeGetsThroughBetweenTheTries`. Both failed before. The seed replays only on its own commit.

**Cost.** After a renewal was given up, smaller ones may take effect up to 25 s later, until one as large has succeeded.
