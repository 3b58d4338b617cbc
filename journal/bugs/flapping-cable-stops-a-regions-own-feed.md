# A cable that flaps stops a region's own feed

**Found by** an independent tester (a model), trying to break [quarantines](../quarantines.md). They caused it, and no release had it.

A region of two sites was cut off for over 30 s. Its cable worked for a second, and failed again. The region's feed then stood still until the next heal.

**Cause.** The placer lifted each node's quarantine as its report came. One site had been lifted and the other not when the cable failed, and both knew it. So they shunned each other.

**Options.** Exempting a region's feeds within the region would have left every silent node there in doubt, so that a feed could seldom leave a site out. Lifting only whole quarantines would keep sound nodes in for as long as one of their fellows is dead.

**Fix.** A quarantine is lifted whole once all its nodes are back. It is lifted in part only after one of them has gone on reporting for 3 s, by when the others would have been heard.

My first form passed the new test and still failed the script. A node counts as up for several seconds after a cut, so two flaps 6 s apart passed for one stay. A stay now ends once a report is overdue.

**Test.** `ShiftingCutsTest.aRegionsFeedLastsThroughACableThatFlaps` cuts the cable again just after the first lift.
