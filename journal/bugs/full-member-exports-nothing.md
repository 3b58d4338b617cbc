# A member with a full disk answered 200 and no batches for a range that its peers had dropped

**Found by** an independent tester of ingest (a model). One disk stayed full while the other two members went on, and dropped old segments for size. The full one then exported 0 of 30 acknowledged batches.

**Cause.** A member heard how far back its peers keep only when a session began. An export compares its range with a peer, and pages that the peer had deleted differed in nothing.

**Fix.** Every reply to a comparison, a listing or a pull ends with the oldest window that its sender keeps, so a drop between two of those shows too. An export
that begins before it gets 410. The member doesn't expire its own log on that word, since it may not have those windows' seals yet. Release 0.3 ignores the
extra bytes and sends none, so the fix holds once the peers are upgraded.

**Test.** `RecoveryTest.aFullMemberExportsNoRangeThatItsPeersHaveDropped`.

**Cost.** A member can answer 410 for a range that it still holds, if a peer with a smaller limit has dropped it.

**Rerun** of the case that showed it, once, on real processes: the full member gave no incomplete export.
