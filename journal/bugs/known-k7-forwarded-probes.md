# K7 (c): a forwarded probe's declared failover time was ignored

**Found by** reading the manual, which said so. A probe that sent to a node outside its trio, and died as a node failed, held its window for 10 s and not 1.

**Cause.** The rule for a declared time is that a batch which was offered to two members has been seen by one of any two. That is false if the offers went to other nodes,
so forwarders dropped the declaration.

**Fix.** Forwarders pass it on, and the members tell each other that the source is forwarded. For such a source, each member asks *every* ingest node of the site outside the trio how far
it has read, since the second offer may lie at one that the source never used. The declared time counts if all the site's ingest nodes but one answer for it. Both messages wait for the
[upgrade gate](../upgrade-gate.md).

**Tests.** In `MembershipTest`, `aForwardedSourceThatDiesAsAnyNodeFailsCostsItsDeclaredTime` took 10,004 ms before, and now under 1,300. Three more guard against late rows and old nodes:
two failed nodes, a second offer at a busy node, and a cluster that is not upgraded.

**Cost.** While a window waits for such a source, each member calls those nodes every 50 ms, and every 10 ms near the end. While two of them are down, such a source's death costs `failover_grace`, even if it used neither.
