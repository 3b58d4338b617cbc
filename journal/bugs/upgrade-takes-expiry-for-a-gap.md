# After an upgrade, rows that had expired failed questions

**Found by** an independent tester (a model), in the first fix of `upgrade-hides-kept-rows`. No release had it.

**How it showed.** Rows had expired under 0.5, and the retention was then raised. After the upgrade, a count with no bound got 503.

**Cause.** 0.5's mark was ignored, because one window said both where answers begin and which rows may be missing.

**Fix.** The mark now means only the second, so 0.5's is fit for it. That one may also stand for a cut by `retention_size`, so the placer clears it once any log is near that limit.

**Test.** `StateSectionsTest`, and `OperationsTest.queriesLetGoOfInputThatALogHasNoRoomFor` in `control`.

**Cost.** Near the size limit, what expired before a raise is named as a gap. A cut by 0.5 still passes for expiry if no log is near its limit after the upgrade.
