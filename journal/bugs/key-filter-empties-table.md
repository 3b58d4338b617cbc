# A filter on a table's key emptied the table

**Found by** an independent tester of replicas (a model), and [by another](table-lost-by-key-filter.md). A replacement that added `WHERE k <> 7` got 200, and the table then had no rows.
Going back to the first text didn't bring them back.

**Cause.** A table's id is a digest of the optimised plan of its input. The optimiser pushed filters on the key into that input, so the id changed, and the new version took it for a new table.

**Fix.** The query around a table no longer changes the plan of its input.

- A filter on the key deletes keys, as one on any other column does. Filters that name a `site` or `region` of the key still go down, or the query would wait for sites that it excludes.
- What can still change the id is refused. If a table ends while one with the same columns and key would start empty, the replacement gets 409.
- Tables that 0.3 stored have their filters pushed down, so an unchanged text would have been refused. The planner therefore also plans a text by the old rules, and a replacement takes that plan
  if it keeps more tables.

**Rejected.** Naming a table by its text would have made the id depend on the names of views, and stored plans have no such name.

**Test.** `TableIdentityTest`: the table had 0 of 124 keys before, and the changes that are now refused got 200. `ReleasedDataTest` replaces queries with key filters that a real 0.3 ran.
The script that first showed it passes on real processes.

**Cost.** Sites send, and trios keep, the keys that such a filter leaves out; a filter inside `t` avoids that. Changing a filter inside `t` needs a drop, where it used to empty the table.
A query with a table is planned twice.
