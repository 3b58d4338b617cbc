# An open page showed a dropped query's rows as those of its successor

**Found by** an independent tester of the gateway and the console (a model). A query was dropped and created again from the past. A paused page showed the new SQL beside the old row.

**Cause.** A feed was kept by name alone, and never replaced a window that it held.

**Fix.** A feed forgets its rows, and fetches those that are wanted again, in two cases: the query's `id` changes, or a window that it doesn't hold comes after an `end` or after a time in which no gateway was heard. The `id` alone comes up to 10 s late, and the `end` alone is missed by a hidden tab.

Windows don't name their version. So if one gateway lags behind the drop, its old rows can show until it sends its own `end`.

**Test.** `PageEvidenceTest`, in Chromium: `aDroppedQuerysRowsGoWhenItsNameIsUsedAgain`, `theyGoEvenIfThePageMissedTheEnd` and `theyGoEvenIfTheNewQueryHasNoNewerWindow`.

**Cost.** Up to 5 minutes of windows are fetched again after a replacement, a suspension, a hidden spell or the loss of both gateways.

**Rerun.** In the tester's script the page showed nothing that the nodes don't serve.
