# K19: a site whose only probe dies, or half of whose probes do, holds global results for 5 minutes (open)

**Found by** reading the manual, which says so.

**Cause.** The site takes that silence for an outage of its own, and waits for `outage_grace`.

**Why it can't be fixed.** Take two runs. In one, those probes have died. In the other, the one link between them and the site is cut, and they keep their rows and keep trying. The nodes get the same
messages in both until the link is back. A rule that closes a window within 2 s in the first run closes it in the second too, and a failed link has then made sources late that kept every rule.
Asking the probes doesn't help, since a dead one and one that is cut off both don't answer. A closed connection doesn't prove death either: a proxy that restarts closes them all, and a probe that restarts may have a spool.

So one of two promises must break, and we keep the one about right answers. What the nodes can't know, a person can: `braid site release` ends the wait, and a stream may have a shorter `outage_grace`. We tried no code.

**Test.** The simulator's `OpenBugsTest` has the case, expected to fail. `RefusalsTest.refusalsDoNotHideAnOutage` is the second run, which any such rule would fail.
