# A successor with a damaged log does without a peer

**Found by** an independent reviewer (a model), by reading. It has not been shown on real processes.

A batch is saved on A and B while C is cut off. A hands over at an upgrade, its log has lost the batch, and B is over 0.7 s late. A merged from C alone, counted as whole, and gave an export without the batch.

**Cause.** A [successor](../live-upgrades.md#a-member-that-has-just-died) may do without one peer, because it has its predecessor's files. But it builds the last segment's index from the records, so a damaged one is gone without a trace.
The exhaustive models and the random handovers didn't show it. The models give a successor only a whole disk.

**First fix.** The excuse held only while the log showed no sign of a lost record: a gap, bytes after the last record, a rebuilt index, or a segment that is shorter than its bookmark.
That missed a tail which turns to zeros from a record's start, and it took every torn write for damage.

**Fix.** The predecessor passes on how far each log is synced, and the excuse holds only if the log still reaches that far, with no damage before it.

Shards run on threads of their own, and would go on giving receipts after their ends were read. Asking each to stop and answer would let one stuck disk hold the handover up, and needs an order to go on if it fails.
Instead a sync counts only once it is noted under a lock, and the handover holds that lock until the process ends. It costs one lock for each sync, which was not measured.

**Test.** `DamagedSuccessorTest` spoils one byte of the batch, all from there on, or whole records, at once or 2 s later. The first four cases gave an empty export before the first fix, and whole records at once did until the second.

An index that is found damaged after the peer was excused is mended as in a running member. The catalog's vote needs no length: it is one checksummed file, and a successor that can't read it merges.
