# A dropped query that waited for a lost site never ended

**Found by** an independent tester of replicas (a model). A console site was lost and suspended, and the one query that read only that site was dropped. Its consoles got no `end`, and no log expired again.

**Cause.** With console nodes in doubt, a drop ends a version at the present. The windows up to there needed the lost site. The version was never delivered, so it kept its replicas, and the consoles' safe window held all input.

**Fix.** A dropped version that counts a suspended site loses its replicas after 5 s, as a stopped one does, and holds no input. Input is held by each running version's own safe window.

That was not enough for the consoles: they give a window up only on the word of every console node, the lost ones included. So the version's end also moves back to the last window that it gave.

**Test.** `TableCustodyTest.aDroppedQueryThatWaitsForASuspendedSiteEndsAndHoldsNoInput`.
The script that first showed it passes on real processes.

**Cost.** The drop's answer may name a later end than the query turns out to have.
