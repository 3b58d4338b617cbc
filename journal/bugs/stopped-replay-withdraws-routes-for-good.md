# Routes that a stop had withdrawn didn't return with an old announcement

**Found by** an independent tester (a model). An archive was stopped halfway and read again, and 50 of its 100 routes stayed withdrawn.

**Cause.** The agent's own withdrawals had the present time, and the archive's rows kept theirs.

**Fix.** Each such withdrawal has [its announcement's own time, and a later place](../input-order.md#the-agents-own-withdrawals).

**Test.** `AgentProcessTest.suchAWithdrawalUndoesJustItsAnnouncementSoThatTheArchiveCanBeReadAgain`, and `RouteLogTest`.

**Cost.** 8 bytes of the agent's memory for each route of each session.
