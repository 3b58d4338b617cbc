# A query from 0.2 went on counting one second where its text asked for five minutes

**Found by** a reading of the journal and the changelog for known faults, and shown on data recorded from 0.2. Since 0.3 the planner refuses `ts > THIS_SECOND() - INTERVAL '5' MINUTE` over a bare stream, but stored plans ran on.

**Cause.** Nothing planned a stored text again.

**Fix.** The placer plans each text of an earlier release once, off its loop (`StoredTexts`). If it is refused for asking for earlier rows than it reads, the query is stopped, with the planner's advice as the reason. Replacing it goes on from that window.
Other refusals stop nothing, since those texts may be right. Widening the input unasked was rejected in [sql-planning](../sql-planning.md).

**Test.** `ReleasedDataTest.anEarlierReleasesQueryWhoseBoundOnTimeCannotTakeEffectIsStoppedUntilItIsMended`, which was expected to fail until now. It also mends the query and checks the count.

**Cost.** Such a query stops a few seconds after an upgraded node becomes the placer, and its windows until then stay wrong. If a view that it reads was replaced since, and any of the view's texts gives a plan that looks no further back than the stored one, it runs on.
