# A numeric parameter rounded the column beside it

**Found by** an independent tester (a model), on real processes.

**How it showed.** At the PostgreSQL port, `coalesce(loss, $1)` gave 1 for 1.25 if the parameter was 0. `= ANY`, `greatest` and `CASE` rounded too.

**Cause.** The parameter became a `DECIMAL(38, its own places)`. That leaves no room for more places, so the engine rounded the other side. A quoted number with `::numeric` had the same type.

**Fix.** Both get only the digits that they need, but 19 at least. With fewer, the engine would multiply in 64 bits, and could overflow.

**Test.** `PostgresTest.aNumericParameterRoundsNoColumn`, which failed before, and the script.

**Cost.** None.

## Still open

A second tester found that a parameter times a `BIGINT` has 38 digits again, and so rounds a column in `coalesce`, `CASE` or `UNION`. A `sum` has 38 too, and rounds a parameter with more places in `greatest` or `= ANY`.

We tried giving a parameter only its own digits. That mended the product. But the engine then multiplied a `DECIMAL(18, 4)` in 64 bits, and refused with an overflow what it had answered before. It would do nothing for sums. So it was undone.
`PostgresTest.norDoesOneInAProduct` is expected to fail.
