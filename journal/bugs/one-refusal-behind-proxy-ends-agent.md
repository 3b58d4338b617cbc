# Behind a proxy, one node's refusal ended the agent

**Found by** an independent tester of the clients (a model). Within a second of `nodes replace`, the old member answered 421 through nginx, and the agent exited, although two nodes behind that address still took its batches.

**Cause.** "Every node refuses" was judged by addresses, and there was one.

**Fix.** It also takes 20 refusals with no success between. With one bad node in three, picked at random, that is one chance in three thousand million. `WindowReader` and `probe.py` had the same mistake.

**Test.** `ClientTest.oneNodesRefusalBehindAProxyEndsNeitherAWriterNorAReader`, which failed before.

**Cost.** A wrong token or stream is reported after some seconds, not at once. The first refusals are logged meanwhile.

**Rerun.** The script holds.
