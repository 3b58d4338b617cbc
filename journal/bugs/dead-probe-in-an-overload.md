# One probe that died in an overload held every query until the refusals ended

**Found by** [our runs of an overloaded trio](../busy-site.md#a-probe-that-dies-in-the-overload), where window 14 came at 65 s.

**Cause.** The gateway refused bodies without learning their sources, so a member that was refusing counted no time against anyone.

**Fix.** The gateway reads the source from the first kilobyte of a body that it refuses, or that its client breaks off. Idle times still stop, since they protect live probes that fall behind.
But a member that has seen nothing of a source for `failover_grace`, saved or refused, now testifies to that. A source that tries another node within 5 s has by then reached one of any two members.
The count stops while the member is down, while half of the sources are unseen, and after a refusal that names nobody. It doesn't apply to a source whose batches are forwarded.
The evidence goes in the fields that 0.3 reads, so no message changed.

**Test.** `RefusalsTest`, with `BodyPreviewTest` and two cases of `UnrulyClientsTest` for the gateway. With the new count switched off, the dead probe held its window for all 39 s of the test. The overload was not run again on real processes.

**Cost.** Each refusal parses up to a kilobyte. The hold is still 10 s, since a refused probe may rightly be silent for 5 s at a time.

## Refusals that named nobody

A refusal that names nobody may have been any source's, so it shields them all. Three kinds now name their source, or show that there is none.

- A JSON body whose `source` comes after its rows, as any writer that sorts its keys has it. The gateway keeps the last kilobyte too, and waits half a second for a refused body to end.
- A request that is refused because the node has too many connections. Its body was read and dropped anyway. A refused request that is no batch now shields nobody.
- A one-off of under a kilobyte.

`BodyPreviewTest` and `UnrulyClientsTest` have the cases. One of them had asserted that a name at the end is not found.

**What is left.** A connection that is dropped unread, a body that doesn't end in that time, and one with no `source` in either kilobyte. Scanning all of it would cost much of the parse that the refusal is to save.
For a connection that is dropped unread, no rule can do better. `RefusalsTest` has two cases with the same refusals and the same silence: in one the probe is alive and must not be late, and in the other it is dead.
The second is marked as expected to fail.
