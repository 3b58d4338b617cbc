# On one machine, a dead node kept its seat in the table trio

**Found by** an independent tester (a model), on real processes.

**How it showed.** `nodes drain` waited for over five minutes, and `ok-to-stop` refused the other members.

**Cause.** A node that the placer has never heard counts as having a machine of its own, so every heir seemed worse.

**Fix.** In a trial, machines play no part in the choice of those seats.

**Test.** `TableSeatsTest.inATrialTheyLeaveADrainedNodeThatThePlacerHasNeverHeard`.

**Cost.** None.
