# If replicas disagree, a console may be shown the wrong copy (open)

**Found by** a reading of the manual, which admits it.

**Can they disagree?** A search of the operators found nothing that may differ between machines: no `Math` function whose result is left to the platform, no use of the default locale, and no result that can be NaN.
That is a reading, not a proof. A Java function that isn't deterministic does it at once, and so would faulty memory.

**How it shows.** With one twin made wrong and the other half a second slower, a console was shown the wrong window before the query stopped. With both equally fast, that run showed none.

**Cause.** A consumer takes the first copy of a frame, and compares the second with it later.

**Why it is open.** With two twins, a consumer that has one copy can't tell a slow twin from a dead one. To wait for it would hold every window for each crash until a replacement is ready, which the promise on single faults rules out.
A third replica and a vote would do, for half as much work again. That, or waiting only in queries with Java functions, was not tried.

**Test.** `DisputeTest`, expected to fail.

**Forced suspensions** are the other admitted way to different rows. Windows of a table that keeps a forced site's rows say so, in `kept_in_tables`. Those that a cut-off node gave past the cut can't: it doesn't know of the cut until later, and then raises `results-overran`.
