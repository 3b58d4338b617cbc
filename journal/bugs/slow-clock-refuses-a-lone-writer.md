# A member with a slow clock refuses a lone writer (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a clock 60 s slow, up to 10 of 40 changes got 503, as if a later one had passed them. It was not seen before [intents](../order-of-changes.md#intents).

**Cause.** Unknown. A request is dated by the answering member's view of the trio's clock, which is a suspect.

**Fix.** None tried.

**Test.** The script, which is expected to fail.

**Cost.** None.
