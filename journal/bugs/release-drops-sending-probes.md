# A release gave up on probes that were sending their backlog

**Found by** an independent tester of the operator's tools (a model). Four probes were catching up after an outage, with a receipt every 155 ms at worst. `site release` dropped all four, and 705 of their 867 batches were late.

**Cause.** `Roster.isSending` compared the end of a source's newest batch with the present, so a source that was behind counted as silent.

**Fix.** It goes by when a member last took a batch from the source. The pause that it allows, beyond `grace`, is the source's period or how far it was behind, and 5 s at most. A source whose request waits at the member is not silent either.

**Test.** `ClosingTest.aReleaseSparesSourcesThatAreSendingTheirBacklog`.

**Cost.** A source that dies while it is behind can be released only after about 5 s.

**Rerun** of the case that showed it, once, on real processes: all 1,067 batches counted.
