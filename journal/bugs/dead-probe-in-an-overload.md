# One probe that died in an overload held every query until the refusals ended

**Found by** [our runs of an overloaded trio](../busy-site.md#a-probe-that-dies-in-the-overload), where window 14 came at 65 s.

**Cause.** The gateway refused bodies without learning their sources, so a member that was refusing counted no time against anyone.

**Fix.** The gateway reads the source from the first kilobyte of a body that it refuses, or that its client breaks off. Idle times still stop, since they protect live probes that fall behind.
But a member that has seen nothing of a source for `failover_grace`, saved or refused, now testifies to that. A source that tries another node within 5 s has by then reached one of any two members.
The count stops while the member is down, while half of the sources are unseen, and after a refusal that names nobody. It doesn't apply to a source whose batches are forwarded.
The evidence goes in the fields that 0.3 reads, so no message changed.

**Test.** `RefusalsTest`, with `BodyPreviewTest` and two cases of `UnrulyClientsTest` for the gateway. With the new count switched off, the dead probe held its window for all 39 s of the test. The overload was not run again on real processes.

**Cost.** Each refusal parses up to a kilobyte. The hold is still 10 s, since a refused probe may rightly be silent for 5 s at a time.

**What is left.** A refusal that names nobody may have been any source's, so it still shields them all. That is so when a node is out of connections or accepts a burst of them, and when a JSON body has
over a kilobyte before `source`, or has none. `RefusalsTest` has that case, marked as expected to fail.
