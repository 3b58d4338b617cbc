# One node that hadn't heard of an added column made agents set good batches aside

**Found by** an independent tester of the clients (a model). With one node cut off during an `ALTER STREAM`, 6 and 7 of 12 agents exited.

**Cause.** The client took one node's 400, 409, 413 or 422 as final, though a node may have an old catalog.

**Fix.** It takes most of the nodes to condemn a batch, in `probe.py` too. A node that lacks only the sender's last columns counts like one that hasn't heard of the stream:
the others are tried, and if all are behind, the batches wait for the next run.

**Not chosen.** The node could answer 503 or 404 for such columns. But agents of release 0.3 need the 400 to learn that a stream has no `peer`.

**Test.** `ClientTest.aRefusalByOneNodeIsNotTheSites` with 400 and 422, `theNextRunSendsWhatASiteWithoutTheNewestColumnHeldUp`, and `PythonProbeTest.oneNodesRefusalOfABatchIsNotFinal`.

**Cost.** A bad batch is uploaded twice, and is tried again for as long as only one node of three answers.

**Left.** A JSON sender declares no columns, so a node that hasn't heard of a column still drops its values.

**Rerun.** In the tester's script none of 12 agents stopped. Reading the fix afterwards showed that 421s from nodes outside the trio could outvote it, so those have no say.
