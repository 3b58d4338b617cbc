# One DELETE got every later INSERT of a steady pipeline refused

**Found by** an independent tester (a model). A client kept 100 `INSERT`s in flight, and all 1,254 that it sent after another client's `DELETE` got 503. This came from [an earlier fix](pipelined-insert-undoes-a-later-one.md).

**Cause.** That dated bytes by when their socket had last been empty, which such a socket never is. I had seen that the date could age, and thought only of the slower reading.

**Fix.** Bytes are dated by their offset. The PostgreSQL port notes how many have come before each reply. Netty can't say what a socket holds, so HTTP reads up to 192 KiB ahead of a waiting call. What lies behind that counts as still in the network.

**Test.** `DatedInputTest`, `UnrulyClientsTest`, and the script, which failed before.

**Cost.** That much memory for a connection that pipelines calls, within the room for unread requests.
