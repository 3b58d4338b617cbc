# Moved volumes stop every query over a keyed table

**Found by** an independent tester (a model), trying to break [the fix for a query that kept a lost row](query-keeps-a-row-that-its-table-lost.md). That fix caused it. **It is open.**

Two members of the table trio moved to new volumes while the third restarted. `stop-waiting --force` lost nothing, as the manual says, but stopped the table's queries.

**Cause.** That order notes a possible loss, and the placer then stops whatever may have seen a lost row.

**Why it stays.** The members wait in this case because their files look like a backup's, so Braid can't tell it from a loss. The old fault was a wrong answer for good, and this is a stop that a replacement by the same text ends. Starting those queries again by themselves, on the table as it now is, would mend both, and has not been tried.

**Test.** The script is among those that are expected to fail.
