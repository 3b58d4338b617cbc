# `ok-to-stop` counted nodes where receipts count machines

**Found by** an independent tester (a model), on real processes.

**How it showed.** A trio ran on two machines. `ok-to-stop` said yes to the lone node, and stopping it stopped all saving.

**Cause.** A receipt had come to need two machines, and the check still asked only for two members.

**Fix.** It says no if the members that are left share a machine.

**Test.** `MachinesTest.aMemberMayNotStopIfTheOtherTwoShareAMachine`.

**Cost.** Such a node has no safe restart until a seat has moved.
