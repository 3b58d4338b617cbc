# Fixing what a query computes

This is how 0.6 did it. [One step at the upgrade](upgrade-step.md) has replaced it.

Plans are stored, and a window is recomputed whenever a replica replays. So a fix to an operator would change windows that consoles have had. Twins that start from different checkpoints of a table
would also disagree, which stops their query. Four fixes met this: `LAG` by `window_start`, and late rows in an `ASOF JOIN`, a subquery on a table and a rank `< 2`.

| Option | Verdict |
| --- | --- |
| Mend the operators, so that stored plans are right too | Built first, for `LAG` and the subquery, and taken back for the reasons above. `LAG` also learnt its offset from its first row, so a restored replica forgot groups later than its twin. |
| Mark new plans, and leave the mark out of tables' ids | A replacement would keep its table and get the fix. But an old and a new reader would fill one table differently, and a rebuild would differ from the baseline. |
| A new encoding version | Every plan would differ, though few are concerned. |
| **Amend only the plans concerned, and keep 0.5's as a candidate** | Chosen. It is how the plans of 0.3 and 0.4 already go on. |

The binder gives what 0.5 did, `Amendments` adds the fixes, and `QueryPlans` plans both if they differ. The old plan makes an unchanged script harmless, and `TableChoice` takes it to go on with a table.
So a query without such a table gets the fix from a replacement, and one with it only once all the table's readers have been dropped.

`AmendedPlansTest` has the digests of plans that 0.5 itself made.
