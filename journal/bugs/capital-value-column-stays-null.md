# Columns named Value and Metric were saved as null

**Found by** an independent tester (a model). Each sample got 204.

**Cause.** The agent compared the names exactly, and took any other column for an absent label.

**Fix.** A column's case doesn't matter, for labels too. A label with the very same spelling comes first.

**Test.** `SamplesTest`.
