# A copy on a disk that had been away made a receipt call a late batch on time

**Found by** a developer (a model), who asked what else an abandoned disk can bring back. It was shown in the virtual world only, not on real processes.

One member stores a batch alone, and starts again on an empty disk. It seals the window with a second member, without the batch, while the third is cut off and stores the batch too.
The first then returns on its first disk. A resend to the third got a receipt with no late window.

**Cause.** Two on-time copies prove that every seal will hold a batch only if each holder closes the window with it. This member had closed it on another disk.

**Fix.** A member's copy counts for a receipt only after the last window whose seal or vote, as far as it knows, lacks the batch. It has taken both from its peers before it confirms anything.

**Test.** `RecoveryTest.aCopyOnADiskThatWasAwayMakesNoSealedWindowOnTime`. Its first forms passed on the old code: once the seal is known to be on two disks, the third member
skips past the window before it answers. So the first member has to die just as the window is sealed.

**Cost.** Confirming a resend reads the seals of its windows.

**Left.** The model of sealing still gives its faulty disk only parts of its present state, since its states fill 63 bits. So this rule is tested, not explored. A vote that was on the second disk
alone, and comes back with that disk in a further swap, is not covered.
