# `table load` invented a key from rounded numbers

**Found by** an independent tester (a model).

**How it showed.** Three keys that were saved as `8.93102E+14` became one row.

**Cause.** Only times were checked for lost digits, and repeated keys not at all.

**Fix.** Integers and decimals are checked too. The command refuses two different rows with one key.

**Test.** `CsvTest.aFileThatCouldBeMisreadIsRefused`. `TableCommandTest`.

**Cost.** An exact `1.2E+7` is refused too, since it looks the same.
