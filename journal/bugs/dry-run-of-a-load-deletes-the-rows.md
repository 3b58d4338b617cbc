# A dry run of a table's load deleted its rows

**Found by** an independent tester (a model).

**How it showed.** `PUT tables/NAME/rows?dry_run=true` replaced the rows. So did `POST sql?dry_run=True`, and `DELETE queries/NAME?dry_run=true` dropped the query.

**Cause.** Each handler looked up the parameters that it knew, and took any value but `true` for false. Nothing looked at the rest.

**Fix.** Each route lists its parameters, and `Parameters` refuses any other, a flag that is neither `true` nor `false`, and the gateway one that has two values. The gateway's batches, exports, windows and questions use the same rule. A load obeys `dry_run`.

**Test.** `KeyedTableTest.aDryRunChangesNothingHoweverItIsSpelledAndWhereverItIsSent`.

**Cost.** A program that sent a needless parameter now gets 400.
