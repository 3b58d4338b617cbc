# A removed node stayed ready, and let revoked tokens in

**Found by** an independent tester of the operator's tools (a model). `braid nodes remove`, asked at that very node, waited 30 s and failed, though it had worked. The node went on answering `/ready` with 200,
took a token that was revoked later, and gave a backup without the revocation.

**Cause.** Nothing is sent to a node that the catalog doesn't list, so it heard neither of its removal nor of anything after. To the node, that looked like a cut, in which it must go on serving.

**Fix.** A node sends silent peers a sealed inquiry with its own address. A peer whose catalog doesn't list it there answers with its cluster and version. If that version is newer, the node is dismissed: it is not ready, refuses
tokens and requests, and vouches for no one's catalog. It stops greeting its mates too, so that nodes which were removed together each find out. A later version that lists it ends this. A request for its own removal is answered when it is told.

The report proposed to push the removing version to the node, which misses one that is down just then. A list of removed nodes in the catalog would grow for ever, and would not help [new nodes](second-cluster-while-growing.md).

**Tests.** `IdentityTest.aRemovedNodeAnswersItsRemovalAndThenNothingUntilItIsAddedAgain` and `nodesThatWereRemovedWhileDownDoNotVouchForEachOther` failed without the fix. `aMachineWhoseNameWentToAnotherAddressDuringACutIsTold` was written after it. Its first form paused the machine instead, and failed; see below.

**Cost.** A new kind of datagram, sent to each silent peer every two seconds. Nodes of 0.3 count it as malformed.

**Left.** The node serves for a few seconds until it is told, and for as long as it is also cut off. The dismissal is not stored, so two removed nodes that restart together can vouch for each other until they are told again.

**A second fix.** A swapped machine that still received the version which moved its name, as from its socket after a pause, gave the new address as its own, was not told, and stayed ready. An inquiry now has the address that the process started with.
An answer with the node's own version dismisses it for 10 s. It is not for good, since the new address may be another name for the same machine. `IdentityTest.soIsOneThatStoodStillAndThenReadsTheChangeFromItsSocket` is the paused form of the test, and failed before.

**Reruns** of the case that showed it, on real processes. The first never reached the removal: with all four nodes seated in the catalog, `nodes replace` was refused, a separate fault. With that mended, the removed node gave no old answers.
