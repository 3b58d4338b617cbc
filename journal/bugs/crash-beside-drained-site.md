# After a small site was drained, one crash at another stopped every query until that node was back

**Found by** an independent tester of this round's fixes (a model), on real processes. Three sites ingested, and two of them had one node. One of those was drained, and the other killed.

**Cause.** A site that reads two others may not finish a window alone, so its final replicas read only producers elsewhere. After the crash the only node elsewhere was the drained one, and no repair would use it.

**Fix.** While only one site has usable nodes, a drained or limping node that runs is a last resort (`NodeFitness.isLastResort`). It gets a twin that would otherwise be missing beside one at such a site, and is emptied again when another node can take it.

**Not done.** From the drain on, the query has two sites to run at, so the crash still holds its windows until the repair, as it would if the drained node were off. `ok-to-stop` knows of that.
Letting the first site finish windows alone would end it, but a suspension's cut counts on every node agreeing that it can't.
A later trial in virtual time killed each node in turn beside a drained site. With three nodes a site, no window was late in five shapes of cluster. With two, a table's windows were 5 s late in both shapes tried,
when a node crashed while the moves off the new weak points were still under way.

**Test.** `DrainedSitesTest.aDrainedNodeStandsInForTheLastOtherSiteUntilThatIsBack`, which failed before the fix for both shapes of query.
`DrainedSiteCrashTest` shows what is left at sites of one node, and is expected to fail. Its twin without the drain passes. Sites of two nodes have no test.

**Cost.** A drained node can get replicas back, and can't be removed while it has them.

**The tester's script** was run once after the fix, on real processes, and passed.
