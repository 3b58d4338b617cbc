# A pipelined INSERT replaced a newer, acknowledged row

**Found by** an independent tester (a model). A client sent 21 `INSERT`s without waiting, to a node that was paused for 3 s. The last replaced a row that another node had acknowledged meanwhile.

**Cause.** A request was dated when its turn came. The time that it had spent behind earlier ones, in a buffer or in the socket, was lost. A cut or a long question ahead of it would have done the same as the pause.

**Fix.** Both ports note when each stretch of bytes came (`ByteDates`). [My first way](steady-pipeline-is-refused-for-ever.md) was wrong.
That alone would refuse a plain pipeline that changes one key twice, since each request's latest arrival is after the next one's earliest. So a batch's id names its connection, and one connection's changes never overtake each other.

I rejected two simpler rules. Giving a pipelined request only its earliest date would let an older request, held at another node, replace it. Dating back only across a stall would miss the cut.

**Test.** `UnrulyClientsTest.aPipelinedRequestIsDated…`, `DatedInputTest` and `ChangeOrderTest.pipelinedChangesFollow…` cover the parts. The script, which failed before, covers the whole.

**Cost.** A change reads all changes since its date, so very long pipelines slow down. In one run on a busy machine, 500 `INSERT`s with a Sync each took 14 s before and after, and 3,000 took 137 s instead of 82. By HTTP there was no difference.
A change of the catalog that has waited over 2 s in a pipeline gets 503. No stored format changes.
