# A window that left a site out had that site's rows

**Found by** the design of [tables](../latest-tables.md), which accepted it; an independent tester of histories (a model) then showed it on real processes.
After a suspension, a checkpointed table still had the site's keys, in windows that named the site as left out.

**Cause.** Once its input has expired, the table goes on from a checkpoint. A sum over several sites can't be taken apart there, so the rows can't be removed.

**Fix.** The query doesn't leave such a site out by itself: the suspension says why it waits. An operator can force it, and windows then name the site in `kept_in_tables`.
A site that doesn't feed the table needs no force, nor does a table by region when the whole region goes.

At first every change of such a query waited while the site was suspended. The simulator found that a new site was then never admitted. Other changes now go ahead, and go on counting the site.

The field is worked out from the version's plan and checkpoints, so nothing new is stored, and versions that 0.3 began get it too. It errs on the safe side: it also names a site that was already left out when the table was last rebuilt.

**Test.** Two cases of `TableCustodyTest`. Four tests of `TableTest` that suspend such a site now force it. The simulator holds a window without the field against a run that has none of the site's rows.
In the tester's script, on real processes, the suspension is now refused.

**Cost.** Such a query stays stale during a site's outage until an operator forces the suspension, whatever its `leave_out_after`.

**What is left.** After a late resume, only the command and `tables_lack_sites` say that a table lacks rows. The PostgreSQL sink and the page don't show the new field.
