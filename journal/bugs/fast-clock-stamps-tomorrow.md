# A member with a fast clock stamped rows a day ahead

**Found by** an independent tester of ingest (a model). With one member fenced off, the other two restarted together, one with its clock a day fast. It gave a receipt for a row with no `ts`, which was in no window around the request.

**Cause.** With two clocks that disagree, `Peers.siteMillis` returned the node's own. `Stamper` never asked whether the site's time was known, and `Intake` asked only about batches that were out of time by that same clock.

**Fix.** Of two clocks that disagree, the site goes by the slower, so nothing is accepted or judged early. Either may be the wrong one, so `Stamper` answers 503 at both members, and both show `ingest-clock-wrong`.

**Test.** `OneOffTest.twoClocksThatDisagreeStampNothingAndTakeNothingFromTheFuture`, with a fast clock and a slow one.

**Cost.** In that state rows with no time wait until a clock is mended or the third member returns. If the wrong clock is over 10 s slow, so do all new batches; before, one member took them, though no window could close.

My first fix also refused a request with no rows, which has nothing to stamp. The tester's script waits for a receipt for one, and so gave no verdict. Such a request now passes.

**Rerun** of that script, once, on real processes: the node answered 503.
