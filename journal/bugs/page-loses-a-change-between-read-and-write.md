# The customer's page lost a change that came between its read and its write

**Found by** a developer (a model), as the rest of [an earlier bug](mute-button-undoes-a-change.md). A mute brought a rule's old threshold back.

**Cause.** A table had no conditional write.

**Fix.** Mute, Save and Delete are [swaps](../swaps.md). After a 409 the page reads and decides again.

**Test.** `CustomerPageTest.norAnEditThatComesBetweenItsReadingAndItsWriting`, which was expected to fail, and `SwapTest`.

**Cost.** One new call. Each change from the page takes two more round trips to the table trio.
