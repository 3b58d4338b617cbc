# A proxy's "404 page not found" ended the agent and the sink

**Found by** an independent tester (a model), behind Traefik while it had no route.

**Cause.** Any body that began as JSON passed for a node's, and so did an empty one. A proxy's bare 400 or 413 therefore set a batch aside too. `probe.py` dropped such a batch.

**Fix.** A refusal is final only if its whole body is a JSON object with a text in `error`. Anything else is tried again.

**Cost.** A proxy that refuses for good, as for a wrong path or its own login, no longer ends a client, which names the proxy and goes on trying. A proxy whose errors have just a node's form still passes for one.

**Tests.** `RepliesTest` and `PythonProbeTest.aProxysBareRefusalCostsNoRow`.
