# One time in a tenant's row makes the staff's `SELECT *` fail

**Found by** an independent tester (a model).

A `TIMESTAMP` of -9223372036854775 failed every answer that had its row, in kept results until they expired.

**Cause.** It was ours, and not the driver's as the report thought. `Selection` turned a time back into microseconds by its whole seconds, which are rounded down, and in the earliest second that product overflows.

**Fix.** The time came from a `long`, so the sum is right even where the product wraps. The script then failed again, since the reply's JSON reads the time's text back with the same product. No stored file changes. Times that are further out than the engine can hold still read as null.

**Test.** `CoverageTest.noTimeInATableFailsAQuestion`, in history.
