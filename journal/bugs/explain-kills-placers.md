# A plan far larger than its script ended two placers

- **Found by** an independent tester of the gateway (a model).
- **How it showed.** Views that doubled a 20 kB constant nine times gave an answer of 41 MB, which the placer failed to send, and exited. With more queries it ran out of heap.
- **Cause.** The planner limited terms and steps but not bytes, and a forwarded answer was sent whatever its size.
- **Fix.** An expression may have 2^20 characters of constants. A script's plans may have 8 MiB, counted as they are written. `explain` cuts constants at 200 characters. At first Jackson wrapped the refusal in its own exception, which the test caught.
- **Test.** `PlanningBudgetTest`: the shapes "constants" and "plans", and `theLargestTableStillFits`.
- **Cost.** Scripts past these limits are refused.
- **Result.** The tester's script passes.
