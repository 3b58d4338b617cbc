# Routes that a subscription didn't ask for stayed announced

**Found by** an independent tester (a model), by reading. RIS Live's manual says that filters choose messages. No real feed was tried.

**Cause.** An update that has one wanted prefix can have many others. The agent announced them all, but would hear of their withdrawals only by chance.

**Fix.** The agent applies the subscription's `prefix`, `moreSpecific` and `lessSpecific` to each route. That changes nothing if the feed has done so.
A filter by `path` has no such fix, since a withdrawal has no path. The manual now says so.

**Test.** `FeedsTest.noRouteIsAnnouncedWhoseWithdrawalTheSubscriptionLeavesOut`.
