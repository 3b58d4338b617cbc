# Three limits that no design removes

Each was on the list of known issues. In each, two histories look the same to the nodes that must act, and need different answers. The [guarantees](../docs/guarantees.md#what-cannot-be-promised) state them, and
their tests stay, expected to fail, so that the statement is exact.

**A forced override.** Without `--force`, Braid goes on only if it can prove that no console has had the window at the cut. The force is for when it can't: the only machines that know are gone. In one history
they showed the window, with rows that only they held. In the other they didn't. The survivors' disks and messages are the same in both, so any result that they give differs from what a console saw in one of them. The only
right answer is to wait, which is the default. Storing each result at a second site before showing it would shrink the case, at an ocean's round trip for every window, but the force is also used after that site is lost too.

That argument overlooked one answer: give the windows in doubt to nobody, as a mend does. But a site that is only cut off may have shown every window up to the present. So all consoles would lose the whole stall, at each forced suspension, to spare
some a window that names its sites truly. One promise breaks either way.

**Replicas that disagree.** A consumer can't tell a twin that is slow from one that is dead. To show no disputed window it must wait for both copies, and then any crash holds results until its repair, where the promise is 2 s.
Three replicas and a vote would hide one faulty machine, for half as much work again and the second-fastest path. They would not help with the likelier cause, a function that isn't deterministic: then no copy is the right one. So the query stops,
the window is taken back, and a mend computes it again.

A bounded wait [was built](../experiments/awaiting-the-twin.patch): a frame is used once a second digest agrees, or after some time. The waits add up along a query's stages.

| Wait | `DisputeTest`, whose sound twin is 500 ms slower | `OneCrashTest` |
| --- | --- | --- |
| 600 ms | Passes | Late windows in 1 of 15 layouts |
| 1,500 ms | Passes | Late windows in 14, some over 3 s |

It was dropped. It would pass the test and leave the bug, for any twin that is slower still or dead, and it makes a plain crash miss the deadline.

**A revocation that a site can't have heard.** To a cut-off site, a cluster that has revoked a token looks like one that hasn't. It can refuse all tokens, or none. Leases would refuse all, so a cut would stop the site's batches and its consoles'
`stale`, which must go on. A restart changes nothing: the site knows what it knew. What could be fixed was the answer. It said "refused from now on", though nodes hadn't heard. `braid revoke` now waits up to 4 s, and names the nodes that have not
confirmed. The wait is in the command, so the API answers as promptly as before.
