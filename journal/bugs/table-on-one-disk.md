# One lost disk lost a table around a suspension

**Found by** the simulator, and recorded in [tables](../latest-tables.md). Only planned changes were mended then.

**Cause.** The next version names one checkpoint of each partition. If the twins had none in common, or one twin was at the lost site, one node held it. A suspension, a resume or a mend went ahead all the same.

**Fix.** No version begins from a checkpoint that only one running node has, unless no other node could take a copy. While a query is held up or stopped, the placer names its checkpoints in the catalog with a second holder,
which fetches them and reports them by window. So the copy is usually there before an operator suspends the site. The checkpoints that a resume or a mend waits for are kept on two nodes in the same way, and a holder that loses its disk fetches them again.

Copying at all times was rejected: after a repair, twins can lack a common checkpoint for as long as the query looks back, and each minute would have sent the table again.

At first a node waited 10 s for a holder at the site that was cut off, and fetched nothing else meanwhile. The suspension was refused for that long. It now turns to the next after 1.5 s.

**Test.** `TableCustodyTest.aTableOutlivesOneDiskThatIsLostJustAsASuspensionTakesEffect` stopped with `state-lost` before, and `aStoppedTableOutlivesEachDiskThatHeldItsCheckpoint` got 409.
A test that lost a resume's checkpoints disk by disk no longer could, and now deletes them all at once.

**Cost.** One more copy of the table crosses the network in such a stall. A suspension is refused until it has arrived. Reports name each kept checkpoint's window. None of this applies until the last node is upgraded.
