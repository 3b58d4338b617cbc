# At a site with two trios, one frozen node made late rows for probes that take the nodes in turn

**Found by** an independent tester of clients' histories (a model), on six real nodes. The trio gave up after `grace` on probes whose batch lay in a frozen node outside it.

**Cause.** A member forgot a source's forwarders at each batch that was up to date, so it asked only the last one how far it had read. And it remembered the members that a source
had used for three batches, though a turn through six nodes takes six.

**Fix.** Members and forwarders are remembered alike: for as many batches as the site has ingest nodes, and a second.

**Test.** `MembershipTest.aSourceThatTakesTheNodesOfTwoTriosInTurnIsNotLateWhenOneFreezes` failed before.

**Cost.** If such a probe declares nothing and dies while any of its nodes has failed, it holds its window for `failover_grace`, as at a site of one trio.

**Rerun.** The tester's script holds on aff7d516.
