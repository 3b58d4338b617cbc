# The customer's page undid other people's changes to a rule

**Found by.** An independent tester (a model).

**How it showed.** Mute brought back a rule's old prefix, or a deleted rule. Save dropped a mute, and a new rule replaced one of its name.

**Cause.** The page wrote the whole row from a copy that was up to a minute old.

**Fix.** Every write in `data/rules.js` starts from a fresh read. Muting changes only `muted_until`. Save and Delete report a rule that has changed or gone.

**Test.** `CustomerPageTest.mutingUndoesNoEditAndNoDeletion`, `savingKeepsAnothersMuteAndUndoesNoEdit` and `aNewRuleNeedsANameOfItsOwnAndRegionsThatExist`.

**Cost.** A read before each write. A change between that read and the write took [a further fix](page-loses-a-change-between-read-and-write.md).
