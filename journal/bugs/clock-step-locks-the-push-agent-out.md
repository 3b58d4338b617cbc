# One request under a wrong clock kept the agent from starting

**Found by** an independent tester (a model). Every later run exited with the site's 422.

**Cause.** The refused parcel stayed open, and each run sent its rows again at their times in the future.

**Fix.** Once the agent's own clock agrees with the site that a batch is ahead, its rows are rejected, and the parcel's others are saved. The site's word alone isn't enough, since its clock may be the wrong one.

**Test.** `ParcelWriterTest.aParcelThatWasPackedUnderAWrongClockLosesOnlyItsRowsOfThatTime`.
