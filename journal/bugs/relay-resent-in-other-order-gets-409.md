# A relay's batch that was sent again with its rows in another order got 409

**Found by** an independent tester of this round's fixes (a model). Nothing counted twice, but the sender was told that rows which count were not saved.

**Cause.** The new form of batch was left out of the comparison of rows.

**Fix.** Two batches are compared part by part, in any order.

**Test.** `ReorderedRelayTest`, written with the fix. A reviewer (a model) later took the fix out, and the test failed for the right reason: the reordered batch got `Overlaps`.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
