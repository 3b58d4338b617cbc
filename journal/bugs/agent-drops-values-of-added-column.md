# The agent dropped the values of a column that its stream had gained

**Found by** an independent tester (a model). Ten rows were saved without their `ttl`, with exit 0.

**Cause.** It assumed the built-in columns, and passed over other fields.

**Fix.** `StreamColumns` asks the site at each start. A pipe can't wait for an outage, so after 3 s the run goes on with the last known columns, and exits with 2 if the answer then names one that the input has.

**Test.** `AgentProcessTest.aGainedColumnGetsItsValuesOrTheAgentStops`.

**Cost.** One more request at the start, and 3 s in an outage. A running agent still learns of no column.
