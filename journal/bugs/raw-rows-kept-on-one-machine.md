# Both copies of raw rows could lie on one machine

**Found by** an independent tester (a model), on real processes. A site listed two nodes of one machine first. That machine lost its disk, and with it every row that had left the logs.

**Cause.** The keepers are a trio's first two members, whatever their machines.

**Fix.** A member whose two mates share another machine is a keeper too, and copies what they already have. Choosing another pair was the other option. But all nodes must agree on that, and the catalog doesn't know machines, whose ids change at each boot. An extra keeper needs nobody's agreement.

**Test.** `RawRowsTest.theThirdMemberKeepsThemToo…`, which failed before, and the script of this name.

**Cost.** A third copy in such trios.
