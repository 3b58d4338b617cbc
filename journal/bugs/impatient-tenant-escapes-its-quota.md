# A tenant whose client times out is never charged

**Found by** an independent tester (a model).

With `statement_timeout = 500ms`, a tenant ended an engine with each question, paid about 1 ms for it, and left everyone else a cold one.

**Cause.** A cancel killed the engine even while it was starting, and starting was charged to nobody.

**Fix.** An engine that is starting is left to start, so a cancel in that second takes effect at its end. A cancel that ends a working engine pays what that one took to start.

**Test.** `EffortTest`. It needs the new method, so only the script shows the old fault.
