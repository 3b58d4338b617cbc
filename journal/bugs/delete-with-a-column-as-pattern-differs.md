# A `DELETE` with a column as its pattern differs from its `SELECT`

**Found by** an independent tester (a model), trying to break the list of forms that the PostgreSQL port allows in a `DELETE`.

**Cause.** The port adds PostgreSQL's escape only to a pattern in which it sees a backslash, which it can't in a column. And a script takes a number with an exponent for a double, where PostgreSQL takes it exactly.

**Fix.** A pattern must be a constant or a parameter. A number with an exponent may only stand alone, after a `DOUBLE` column and its comparison. Others are refused.

**Test.** Three more refusals in `DeleteConditionTest`. Its accepted example had such a number beside a `BIGINT`, and now has it beside a `DOUBLE`.
