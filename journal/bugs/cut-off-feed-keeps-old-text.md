# A feed that was cut off gave the old text's rows past its query's switch

**Found by** review of the fixes for feeds, and shown in the simulator: a region was suspended and cut off, and its query replaced. The answer was 200, and the region's feed went on with the old text until the cut healed.

**Cause.** A replacement skipped any feed whose end it couldn't confirm, and left it to follow later.

**Fix.** Such a replacement gets 503, and says how to go ahead. No other fix exists: a feed is meant to go on in a region that is cut off, and that region can't tell whether its query has been replaced. One of the two must wait.

**Test.** `HandoverTest.aQueryIsNotReplacedBehindTheBackOfAFeedThatIsCutOff`. It replaces a test that was expected to fail, and that asked for both: 200 during the cut, and no old window past the switch.
Only a feed that stops when it is cut off could have passed that. The new test requires that the feed goes on.

**Cost.** While a region with a running feed is lost, its query can be replaced only after its feeds have been switched off, which leaves a gap in the other regions' feeds. A retired region's feed ends by itself after half the retention time.
