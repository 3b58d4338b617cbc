# One host name that got no answer held up the lookups of all others

**Found by** an independent tester of the overlay (a model), as a lead. Our test showed it with a resolver that never answers for one site: a node never reached a neighbour whose name was fine.

**Cause.** All lookups shared one thread, and datagrams to a name are dropped until its first answer. A cut that also takes a site's name servers would delay every new relay.

**Fix.** Sixteen threads, made as they are needed. A name has one lookup under way at most, so it takes sixteen dead names to fill them.

**Test.** `ShellTest.aSiteWhoseNamesGetNoAnswerHoldsUpNoOtherName`, which failed before. It was not tried with a real name server.

**Cost.** Up to fifteen more idle threads on a node whose peers have names.
