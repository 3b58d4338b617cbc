# Pings that fping couldn't send counted at the run's end

**Found by** an independent tester (a model). An outage of 8 s showed as 8 losses in a sound second.

**Cause.** fping prints no line for them, so only its totals showed them.

**Fix.** `FpingSequence` counts a skipped number as lost after 2 s, if the line's share of loss allows that and no line was garbled.

**Test.** `FpingTest.pingsThatFpingCouldNotSendCountAsLostOnceTheOutageEnds`, and the case after it.

**Cost.** They come together at the outage's end, since fping says nothing before. A reply that is overtaken by more than 2 s is refused.
