# Moving the consoles to another site deleted the only copies of kept windows

**Found by** a second independent tester of the operator's tools (a model). Consoles were switched on at one site and, a moment later, off at the only other. The windows of a query's earlier version then got 410, a minute old.

**Cause.** A site deletes its results when it loses its consoles, and nothing asked whether anyone had copied them. A version that has ended can't be computed again.

**Fix.** Switching consoles off is refused until another console node reports the results synced as far as this site has them, unless it is forced. The bug's script met that refusal and said nothing, so it now repeats the command every 0.1 s, and reads the windows after the first yes.

The tester suspected the same of `ok-to-stop` and of `nodes remove`, and [was right](last-copy-of-results-may-stop.md).

**Test.** `MovedConsolesTest`.

**Cost.** The second command may have to be repeated.

**The mended script** was run once, on real processes, and passed.
