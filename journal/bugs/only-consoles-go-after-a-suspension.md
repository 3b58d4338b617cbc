# After a suspension, switching the only consoles off deleted results with no force

**Found by.** An independent tester (a model).

**How it showed.** Every window before the resume got 410 at the next console site.

**Cause.** The same assumption as in [held-query-hides-uncopied-results](held-query-hides-uncopied-results.md), in another branch of the guard.

**Fix.** The last console nodes go only by force, as the manual says.

**Test.** `MovedConsolesTest.windowsFromBeforeAChangeOfSitesAreCopiedBeforeTheirConsolesGo`.

**Cost.** None.
