# Duplicate replies counted as pings

**Found by** an independent tester (a model). 8 pings gave 16 rows.

**Cause.** With `-l`, fping prints a duplicate like any reply.

**Fix.** `FpingSequence` learns from the first ping's lines how often a target is listed, and takes only as many replies for each number.

**Test.** `FpingTest.aDuplicateReplyIsNoPingButASecondMentionsIs`.

**Cost.** Without `-D`, a duplicate of the first reply with the same time still passes for a second mention. The two have the same bytes, so no reader can count both rightly; `aDuplicateWithTheFirstRepliesTimeAndNoStampIsNoPing` is expected to fail. Duplicates also count if the input begins after the first ping, or has only summaries.
