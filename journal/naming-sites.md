# A site is named, never inferred from addresses

**The problem.** A small site's trio has nodes of its neighbour. A sender with no `--site` listed its addresses in `Braid-Nodes`, and a node worked out which site fitted. Spools were matched to runs by their first address.
Three known issues put rows at the wrong site: a proxy in front of a small site, and two ways in which a spool followed the next run (`refused-spool-goes-to-the-neighbour`).

**The rule.** Every request of a shipped sender names its site. One that wasn't told asks each node for that node's own site, and whether the site lends nodes. The answer is in the spool before any batch leaves, and a spool's batches go only there.

| Option | Verdict |
| --- | --- |
| Always require `--site` | Simplest, but it breaks every sender of an ordinary site for no gain. |
| Take the site from the first receipt | That batch is already saved, perhaps at the neighbour. |
| Ask whether *this node* sits in another site's trio | A lent node that has since been replaced says no, and the small site's sender still lists it. That was a tester's lead on the old inference too. |
| **Ask whether the node's *site* lends any** | Chosen. If it does, all addresses must answer alike. |

The cost: at a lending site, a sender's very first run with no `--site` spools until all its nodes have answered. Later runs, of any source on that host, remember the answer for those addresses.

A spool that never learnt its site is taken only by a run with the same addresses, and otherwise waits for its file `site` to be filled in. That ended the step that emptied a doubtful spool before a run could begin, and with it two leads:
a refused leftover that then went to the next run's site, and an agent that exited after 30 s of an outage.

Nodes still look at `Braid-Nodes` for one purpose: a lending site refuses a batch that has it and names no site. Ignoring it would put an old sender's rows at the wrong site in silence.
