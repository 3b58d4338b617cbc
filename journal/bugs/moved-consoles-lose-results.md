# Moving the consoles to another site deleted the only copies of kept windows

**Found by** a second independent tester of the operator's tools (a model). Consoles were switched on at one site and, a moment later, off at the only other. The windows of a query's earlier version then got 410, a minute old.

**Cause.** A site deletes its results when it loses its consoles, and nothing asked whether anyone had copied them. A version that has ended can't be computed again.

**Fix.** Switching consoles off is refused until another console node reports the results synced as far as this site has them, unless it is forced. The bug's script now meets that refusal, and so says nothing.

**What is left.** The tester suspected the same of `ok-to-stop` followed by an empty disk, and of `nodes remove`. Neither is shown, and neither is changed.

**Test.** `MovedConsolesTest`.

**Cost.** The second command may have to be repeated.
