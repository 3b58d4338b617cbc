# A deep expression ended every node

- **Found by** an independent tester of SQL (a model).
- **How it showed.** Ten views that each added 40 operators, under a `LATEST`, were accepted. Nodes then exited with `StackOverflowError`, and again when restarted.
- **Cause.** Depth was limited for each statement, but not with views written out. Every node decodes a plan with a table on its loop, and Jackson recurses.
- **Fix.** An expression may have 200 levels. For plans that are already stored, decoding refuses over 300 levels. The code that looks for tables on the loop finds that out without recursion and passes the plan by, so only its own query stops. Catching the overflow was rejected, since nodes would differ in whether they overflow.
- **Test.** `PlanningBudgetTest`: the shape "levels", and `aStoredPlanThatIsTooDeepHasNoTablesAndDoesNotRun`.
- **Cost.** A stored query of 300 to about 400 levels, which may have run, is stopped.
- **Result.** The tester's script passes.
  A catalog that had ended all three nodes of 0.3 was also opened by this code: all stayed up, that query stopped with its reason, and the other was on time.
