# A successor with a damaged log does without a peer

**Found by** an independent reviewer (a model), by reading. It has not been shown on real processes.

A batch is saved on A and B while C is cut off. A hands over at an upgrade, its log has lost the batch, and B is over 0.7 s late. A merged from C alone, counted as whole, and gave an export without the batch.

**Cause.** A [successor](../live-upgrades.md#a-member-that-has-just-died) may do without one peer, because it has its predecessor's files. But it builds the last segment's index from the records, so a damaged one is gone without a trace.
The exhaustive models and the random handovers didn't show it. The models give a successor only a whole disk.

**Fix.** The excuse holds only while the log shows no sign of a lost record: a gap, bytes after the last record, a rebuilt index, or a segment that is shorter than its bookmark.
The count of damaged spans would not do, since damage in the last commits passes for a torn write.

**Test.** `DamagedSuccessorTest` spoils one byte of the batch, or all from there on, at once or 2 s later. All four cases gave an empty export before.

**Cost.** A handover that tears a write now needs both peers or a fence, like any restart.

**What is left,** by reading. A tail that turns to zeros exactly from a record's start, and beyond the bookmark, shows no sign. To see that, the predecessor would have to stop saving and pass on its log's length.
An index that is found damaged after the peer was excused is mended as in a running member.
