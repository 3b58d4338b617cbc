# While one of its nodes was down, the sink hung where it should have exited

**Found by** an independent tester of the clients (a model). The query was dropped, two nodes said so again and again, and the sink waited in silence.

**Cause.** A refusal was final only once every node had given it, which a dead one never does.

**Fix.** It is also final once half of the nodes have refused for 10 s in which none served. One refusal alone is not enough, since a node may not yet have heard of a new query.

**Test.** `DeliveryTest.aDeadNodeDoesNotKeepTheOthersRefusalFromBeingFinal`.

**Cost.** If half of a reader's addresses are of nodes that never serve the query, it fails when the others are down for 10 s.

**Rerun.** The script that showed it passes on real processes.
