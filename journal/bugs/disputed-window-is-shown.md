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

## Why neither force has a fix

Suppose that a console was shown window W, and that no node which can be reached has W, or the input that it came from. The others must then wait, give W with other rows, or skip W.
Waiting is what Braid does unless it is forced, and the force is the order not to. Skipping puts a gap in every console's feed, though in most forced cases nobody has seen W.

- After `site suspend --force`, the second W names the site as left out, so each of the two is right for what it names.
- After `stop-waiting --force`, the batches are on no disk, and the member that is left can't tell that there were any. So the second W lacks them with no mark.

`OpenResultsBugsTest` shows both, and is expected to fail. Each takes a power loss that erases the shown window from the console nodes and the spools, in the seconds before they sync.
Syncing before a window is shown would close that way, at the price of a sync in every window's path. It would not help a site that is cut off with its consoles, nor a replica that replays its history.
