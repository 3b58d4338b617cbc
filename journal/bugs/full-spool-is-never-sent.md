# A spool that had filled its disk was never sent

**Found by** an independent tester (a model). Each later run exited with "No space left on device".

**Cause.** A run wrote its first batch before it sent any.

**Fix.** Without room, it sends first. `close` waits for the receipts even if its last batch finds no room.

**Test.** `ClientTest.aSpoolThatHasFilledItsDiskIsSent`.

**Cost.** On a full disk, the constructor may take 30 s.
