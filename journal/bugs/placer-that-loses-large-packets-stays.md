# A placer that lost its large packets kept its post

**Found by** an independent tester (a model), on real processes.

**How it showed.** New queries and revocations got 503 for as long as the fault lasted, though five of six nodes were sound.

**Cause.** The election went by beats, which are small. The placer's own vote held the large version, so each later ballot picked that again.

**Fix.** After two unanswered proposals in a row, a placer stops acting for 8 s, and another member takes over.

**Test.** `BlackHoleTest`.

**Cost.** Changes fail for 10 to 20 s first. Where no member can do better, the post goes round.
