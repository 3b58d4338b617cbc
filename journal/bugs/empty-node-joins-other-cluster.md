# An empty node took the catalog of a mate that ran on another cluster's data

**Found by** an independent tester (a model), by reading.

**How it showed.** In the simulator, the empty node joined whichever mate answered first. Two of the trio's three members were then in the wrong cluster.

**Cause.** A node with no catalog has no cluster's id to compare with.

**Fix.** Every control message says whether some other node has given or confirmed its sender's catalog since that started. An empty node takes an unconfirmed one only after 4 s in which it has asked around, and heard of no other cluster.
It can't insist on more, since a lone survivor has nobody to confirm it either. Two nodes on the same foreign data vouch for each other, as the two members of any cluster do.

**Test.** `IdentityTest.anEmptyNodeDoesNotJoinAMateThatRunsOnAnotherClustersDisk` and `norDoesItChooseBetweenTwoThatNobodyVouchesFor`.

**Cost.** One byte in each control message. Empty nodes that reach only one node, which has just restarted, wait 4 s.
