# With a noexec temporary folder, the agent answered no remote write

**Found by** an independent tester (a model). It listened, and closed each connection.

**Cause.** Snappy's native library was first loaded in a request's thread, whose error ended only that thread.

**Fix.** It is loaded at the start. An agent for remote write then exits with 2 and says what to do, and one for OTLP refuses only snappy.

**Test.** `PushedRequestsTest.anAgentThatCannotUnpackRemoteWriteSaysSoAtOnce`.
