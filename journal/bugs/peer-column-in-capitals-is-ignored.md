# The agent ignored a `peer` column that was added in capitals

**Found by** an independent tester of the clients (a model). After `ADD COLUMN PEER VARCHAR`, every row's peer was null, and a session's end withdrew nothing.

**Cause.** It looked for the name in lower case only.

**Fix.** It finds the name in any case, and sends it as the stream spells it.

**Test.** A case of `FeedsTest.aPeerColumnIsFoundAfterOtherAddedColumns`, which failed before.

**Cost.** None.

**Rerun.** The script holds.
