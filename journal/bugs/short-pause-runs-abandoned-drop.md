# An abandoned `DROP` ran after the placer's pause of a second

**Found by** an independent tester (a model), on real processes.

**How it showed.** All 8 requests that went through another node dropped their tables, though their clients had hung up.

**Cause.** Only the node with the connection knows that its client has left, and it looked once. The forwarded request lay in the placer's socket.

**Fix.** The forwarder tries again only while its client is there. The placer passes over a change that may have lain through a stall, and takes the next try. Only the first three are passed over, so a placer that stalls all the time still takes changes.

**Test.** `AbandonedChangeTest.afterAShortPauseOfThePlacerItRunsOnlyIfItsCallerStillWaits`.

**Cost.** A change that meets a stall of over 0.2 s takes up to a second longer. The message has one more byte. A change that the placer has begun is finished, as before. A [general rule](short-cut-drops-new-stream.md) has since replaced the passing over.
