# Nested `CASE x WHEN` filled the placer's heap

- **Found by** an independent tester of SQL (a model).
- **How it showed.** One `explain` of 1.2 kB ended the placer with `OutOfMemoryError`, and then the next placer.
- **Cause.** Calcite's parser repeats `x` in each `WHEN`, so seven levels of ten have 10^7 paths, and the validator copied them all.
- **Fix.** The parsed tree's paths are counted before it is validated, up to 100,000. Stars and aliases also grow in the validator, and wide views in the optimizer, so both pay into `Budget`, which allows 20 million steps for a statement and 100 million for a script. A stored view that passes a limit hides its name, so its older text is not used in silence.
- **Test.** `PlanningBudgetTest`: the shapes "cases", "stars", "aliases" and "wide unions", and `aStoredViewPastALimitDoesNotUncoverItsOlderText`. A shape of 60 nested groupings, expected to be exponential, planned at once and was dropped.
- **Cost.** A script past the budget is refused. The count covers walks over expressions and Calcite's typing, but not Calcite's parser, which only the limits on words and nesting bound.
- **Result.** The tester's script passes.
