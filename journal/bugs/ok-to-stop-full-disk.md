# `ok-to-stop` said yes while another member of the trio had a full disk

**Found by** an independent tester of the operator's tools (a model), on real processes of 0.3. One member showed `ingest-disk-full`, and `ok-to-stop` approved stopping another.
The site then saved no batch and sealed no window.

**Cause.** A node's report said only whether it had merged since its start. Whether it could store was in no report, and `nodes replace` relied on the same flag.

**Fix.** A report now names the members of its trios that can't take a copy, itself included. `ok-to-stop` objects if either remaining member names itself or the other, which also covers
two that can't reach each other, and a full member of 0.3. `nodes replace` needs `--force` beside such a member. A member that has room again, or returns from a cut, counts as
merged only once it has copied what it missed.

**What failed.** That last rule first went by the history's doubt alone, which begins only with the next session, so there was a moment in which the member passed for whole.

**Tests.** `OperationsTest.aMemberThatCannotStoreIsNoSpare` in `control`, and `RoomTest.allMembersNameAFullOneUntilItHasCopiedWhatItMissed`. Both failed before the fix.

**Cost.** A byte in each report.

**The script** passes now: `ok-to-stop` says no.
