# Offsets that were set after a kill made the last records count twice

**Found by** reading, and it was a known issue. A tester's lead was beside it: a quiet partition could keep an old offset under the newest note, if Kafka lost commits.

**Cause.** Setting the offsets drops the label of the open parcel. And the spool's copy won only over an older note, though a commit has only the partitions that changed.

**Fix.** If the offsets stand where the spool's parcel begins, the agent finishes that parcel. The spool also wins over its own newest note.

**Still open.** If the spool is lost as well, nothing that the agent can read says which records are saved. The site would have to keep the offsets, which [was weighed](../kafka-parcels.md).

**Test.** `StartingPointTest.aSpoolKnowsAParcelThatOffsetsWereSetBefore` and `aSpoolMakesUpForAQuietPartitionsLostCommit`.
