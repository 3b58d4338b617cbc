# Ten scalar subqueries hung the planner

- **Found by** an independent tester of SQL (a model).
- **How it showed.** `explain` of a query with ten scalar subqueries got 503 after 30 s, and so did every later script.
- **Cause.** Each subquery is a join. `Slicing` asked, for each join, about every column of the join below, and remembered nothing, so N joins over W columns took about W^N steps.
- **Fix.** `Slicing` remembers its answers for each step. The proposed deadline was left out: it can't stop a thread, and would make the answer depend on the machine. `Budget` counts work instead.
- **Test.** `PlanningBudgetTest` compares ten subqueries with DuckDB, and plans 30 of them, and a chain of 12 joins. Planning and running the 30 took 0.2 s.
- **Cost.** None: plans are the same.
- **Result.** The tester's script passes.
