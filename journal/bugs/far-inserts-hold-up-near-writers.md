# A far node's `INSERT`s held up every node's changes

**Found by** an independent tester (a model), on real processes.

**How it showed.** With no fault, a `DELETE` near the trio took over 3 s, and `INSERT`s there got 503. [Intents](../order-of-changes.md#intents) had brought this.

**Cause.** A `DELETE` waited for every earlier `INSERT`, and kept its node's one turn meanwhile. Those behind it then counted as held up.

**Fix.** Plain `INSERT`s have turns of their own. That alone ended the near refusals, but a `DELETE` still took 3.3 s. So small intents also show their rows, and a `DELETE` waits only for those that it would select.

**Test.** The script, and `ChangeOrderTest.aPausedInsertHoldsUpOnlyADeleteOfItsRows`.

**Cost.** A small `INSERT`'s rows are saved twice. Tenants' changes, large ones and conditions with subqueries still wait.
