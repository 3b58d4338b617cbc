# A probe that declared its time got late rows if it moved to a frozen node of another trio

**Found by** an independent tester of this round's fixes (a model), on six real nodes. The trio gave up after 0.8 s, of the 3 s that the probe had declared.

**Cause.** The site's other ingest nodes were asked only about a source that they had lately forwarded.

**Fix.** They are asked about every source that declares a time. If one has failed, the source gets `grace` and that time.

**Test.** `MembershipTest.norIsOneThatDeclaresItsTimeAndMovesToAFrozenNodeOfAnotherTrio`, which failed before.

**Cost.** At a site with several trios, such a probe's death beside any failed node holds its window for its declared time too.

**Rerun.** The script holds.
