# Replacing a view with its own text was answered 200 and ignored

**Found by** an independent tester of SQL (a model). A table was replaced, and then the view that reads it, as the manual says. Later queries still read the old table. The reverse happened
too: a repeated `CREATE VIEW` bound the view anew for the rest of its script.

**Cause.** The catalog skipped a definition whose text equalled the standing one.

**Fix.** With `OR REPLACE`, a definition is skipped only if no name that it mentions has been declared since. Always appending would have made a repeated script a change. Without
`OR REPLACE`, neither the planner nor the catalog binds it again. The names come from the statement's tokens (`Outlines`), so they are known for stored texts without planning them.
A column that is named like a view may count as a mention, which only keeps a definition for longer.

**Test.** `DefinitionsTest` demands that each query's plan is that of its whole history as one script.

**Cost.** None.

**Rerun.** The script that showed it passes on real processes.
