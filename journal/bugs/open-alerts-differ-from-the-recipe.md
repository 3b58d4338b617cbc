# Open alerts differed from three sentences of the recipe

**Found by** an independent tester (a model). `seen` missed a later bad second, an alert that was muted in its last 30 s lost the mute with its rule, and a limit that was changed and changed back kept its bad seconds.

**Cause.** The query noted `seen` and the mute only in seconds in which the rule was met.

**Fix.** It notes both for as long as the alert is open. My first text used the alerts twice, and was refused for having over 300 steps.

The third sentence was ours since 0.5, and said too much. Those seconds were bad under the very terms that the rule has, and 0.5 counts them too. To forget them, each rule's ten seconds would have to be joined with its edits. So the sentence changed, and the script and `rules-by-the-manual.py` demand the new one.

**Test.** `CustomerRulesTest.anOpenAlertFollowsLaterBadSecondsAndMutes`, which failed first.

**Cost.** One more sliding window over the open alerts.
