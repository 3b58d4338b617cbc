# A feed's routes stayed when its pipe ended

**Found by** an independent tester (a model). When `curl` lost RIS Live, the agent exited and withdrew nothing.

**Cause.** Any pipe's end passed for the end of a recording.

**Fix.** The format decides. RIS Live has no end, so its pipe's end is a lost feed. A file, on standard input too, is a recording, and so is the pipe of bgpdump, which reads only archives. An option would have left the default wrong.

**Test.** `AgentProcessTest.orIfTheFeedsPipeEndsFirst`, and the two cases after it.

**Cost.** `zcat recording | braid agent --format ris-live` now ends by withdrawing its routes. The changelog has the step.
