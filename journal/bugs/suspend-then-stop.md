# A site that was suspended and then switched off stopped a query for good

**Found by** an independent tester who checked recorded histories (a model), on real processes of 0.3.

**How it showed.** `braid site suspend` on a sound site, then its nodes were stopped within the query's lead. No console got another window. A second
`suspend`, with `--force` too, exited 0 and changed nothing, and the placer made a new version every 12 s.

**Cause.** The planned change leaves two versions: A reads the site and is stuck, and B doesn't and runs at the present. A handover treated such a
chain as one version. It cut at the furthest window that *any* version had reached, which was B's, so A stayed as it was. It then gave the chain a
single successor, made from the newest text. That one mistake is behind seven bugs.

**Fix.**
- An urgent cut stops at the first unfinished version (`Cutovers.firstNotGiven`). Consoles read versions in order, so none has had a later window.
  Planned and doubted ends keep the old maximum, since they rely on nobody's progress.
- `Successors` issues every version past the cut again, each with its own text, windows, input start and `leave_out_after`. Checkpointed tables come
  from the version that stays. Neighbours that would be alike become one. The first try didn't join them, and two tests of `OperationsTest` failed.
- `QuerySites` judges every version of the chain, and `site suspend` counts one that is held up.
- A failure stops its own version alone; see [replacement-erased](replacement-erased.md).

**Options that lost, on paper.** A successor for the stuck version alone would have a higher id than the versions after it, and `ClusterState.newest` and
`ResultKeeper` take the order of ids for that of windows. Refusing replacements in a stall misses a site that fails just after the answer.

**Test.** `HandoverTest.aSoundSiteThatStopsAfterItsSuspensionHoldsNothingUp`, in which the site stays away until the consoles have been judged. It hung before the fix.
`everyTextKeepsItsWindowsThroughChangesInAnyOrder` draws replacements, suspensions and resumes around a site that never returns. It keeps three seeds, and 60 passed once.
Drawn seeds now replace a query twice in a stall and then suspend the site, and `TextCheck` holds every window against the text that the API acknowledged.
`ResultCheck` alone trusted the final catalog.

**Cost.** Waiting versions compute their windows again after a suspension. No format changed.

**The tester's script** was run once after the fix, on real processes, and passed.
