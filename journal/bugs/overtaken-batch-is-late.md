# A cut of 276 ms made a hedging source late

**Found by** the simulator, with seed 7002547 of `4ab7408`. [It was left open](../simulator.md).

**Cause.** With one member down, the cut took a batch and TCP's first retry at both live members. The second retry comes after 600 ms, and `grace` is 500. The source's next
batch had arrived meanwhile, but only gapless coverage counted as a sign of life.

**Fix.** A batch from just beyond a gap starts the source's idle time again, once for each gap. The gap may be as long as `grace` and one batch.

**Test.** `FallingBehindTest.aSourceWhoseNextBatchOvertakesOneThatWasHeldUpIsNotLate` failed before. The seed replays only on its own commit, and was not run again.

**Cost.** A probe that skips a short stretch of time for good holds that window for up to one more wait: 250 ms more in `aBatchThatNeverComesCostsOneMoreGraceAtMost`.
A source with one batch in flight gains nothing, since it sends no later one.
