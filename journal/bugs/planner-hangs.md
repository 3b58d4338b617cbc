# Nested `CASE x WHEN` held up all SQL

- **Found by** an independent tester of the gateway (a model).
- **How it showed.** After one `explain` of 1.8 kB, no script was planned until the placer was restarted.
- **Cause.** The check of depth itself walked all 10^12 paths of the parsed tree.
- **Fix.** That walk counts terms and ends at 100,000: see [planner-crash](planner-crash.md).
- **Test.** `PlanningBudgetTest`, the shape "cases", 12 deep.
- **Cost.** None beyond that limit.
- **Result.** The tester's script passes.
