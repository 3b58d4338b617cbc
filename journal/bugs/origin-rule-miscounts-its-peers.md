# An `origin` rule didn't fire although enough peers saw a wrong origin

**Found by.** An independent tester (a model).

**How it showed.** Three peers had wrong routes to different parts of a prefix, or from different origins, and a rule that asked for two stayed silent.

**Cause.** `route_trouble` took the most peers that had one and the same route.

**Fix.** It lists the peers of each wrong route that has too few by itself, and counts each peer once. A first draft, which counted again only for undecided rules, passed the planner's 300 steps.

**Test.** `CustomerRulesTest.anOriginRuleCountsEachPeerWithAWrongRouteOnce` compares 600 rules over drawn routes with a plain count.

**Cost.** Work for each peer of such routes, and a second index on the table. A rule meets each wrong origin of its prefix, not just two. Users must run the script again.
