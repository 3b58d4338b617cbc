# A moved seat left raw rows on one machine

**Found by** an independent tester (a model), in [our first fix](raw-rows-kept-on-one-machine.md).

**Cause.** A former member deleted its files once the first two members had them, though those shared a machine.

**Fix.** It also waits for the third, unless that says that it is no keeper. That answer [could be stale](former-member-trusts-a-stale-no.md), so it now goes by the members' machines.

**Test.** `RawRowsTest.theThirdMemberKeepsThemToo…`, which failed before.

**Cost.** The files stay while the third member is silent and the others share a machine.
