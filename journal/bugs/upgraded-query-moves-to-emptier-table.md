# Replacing an upgraded query emptied its `LATEST`, once another query had begun the same one

**Found by** an independent tester (a model), on real processes.

**How it showed.** The replacement got 200, and counted none of its 100 keys.

**Cause.** The guard against emptying a table looked only at tables that the replacement itself began.

**Fix.** It also refuses a younger table of the same definition. And the other query now [begins the table early enough](upgraded-table-is-not-shared.md).

**Test.** `FormerTableChoiceTest`.

**Cost.** None.
