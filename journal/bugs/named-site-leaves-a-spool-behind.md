# An agent with `--site` left an earlier run's batches unsent

**Found by** an independent tester (a model). It was a lead, as N84. The first fix only named the spool.

**Cause.** A spool whose site is unknown can't become the run's own, since small sites share addresses.

**Fix.** `Leftovers` sends its batches as their own run would have, with that run's site or list of addresses, to the addresses that both runs have. Moving the files would strand them if this run's token is for another site. Holding the spool's lock would end that site's agent if it started meanwhile.

**Test.** The script of this name, which failed before, and `AgentProcessTest.aRunThatNamesItsSiteSendsWhatOneThatNamedNoneLeft`.

**Cost.** A second writer of one spool is refused 2 s later. The old spool's routes and Kafka offsets stay with it, as the agent says.
