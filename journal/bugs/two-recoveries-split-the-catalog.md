# Two `catalog recover` commands at once split the catalog

**Found by** an independent tester (a model), from the code.

**How it showed.** In virtual time, two nodes each published another set of members under the same version.

**Cause.** Both leapt by the same amount, and nodes compare catalogs only by their versions.

**First fix.** The leap depends on the node, so the higher version replaced the other everywhere. A change that the losing members had agreed on was lost.
We wrote that no fix could prevent that, since each side looks to the other like the dead nodes that the force does without. That holds only while they are apart. When they meet, each can see that the other has been recovered too.

**Fix.** A catalog lists the recoveries that it goes on from, and replaces only one whose list is a part of its own. Nodes whose lists differ both ways get no session, like those of two clusters, and warn `catalog-split`.
A third recovery, at the placer of the side to keep, lists both and leaps past both.

| Other option, on paper | Why not |
| --- | --- |
| A recovery needs most of all nodes | It is for when most sites are gone. |
| Merge the two | Both may have replaced one query, or lent one seat. |
| Keep only the catalogs apart | Replicas would read frames that were made under the other side's suspensions. |
| Wipe the losing side's catalogs | Logs note the catalog's version, and would wait for the higher one for good. |
| Also keep apart an old member whose version is beyond the recovery's base | Dead members would come back as a split, for a change that the command has already reported as lost. |

A session can outlast the cut, so a node ends all of its sessions when its list changes. Two commands that do hear each other would now split the cluster for nothing, so the one at the later name is refused.

**Test.** `RecoveredTwiceTest` runs whole nodes, chooses each side in turn, and checks every window. `MembersTest.neitherLosesWhatItAgreedBeforeTheyMet` was expected to fail. It asked for a merge, and now asks that each side keeps its change.
`twoRecoveriesAtOnceEndInOneCatalog` now expects one refusal. An independent tester (a model) followed the runbook on real processes, in `checks/campaigns/recovered-twice.py`.

**Cost.** A byte in each session's first packet, and new sessions after a recovery.
