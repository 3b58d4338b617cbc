# One late report made `site suspend` fail

**Found by** a developer (a model), on real processes on a busy machine. The command exited with 1 and said that a sound site's consoles could not be reached.

**Cause.** A suspension doesn't begin while a console node's report is overdue, which takes only 1.5 s. The command took that for a lasting obstacle: it refused the order, or answered at once that every query waits.

**Fix.** Before either answer, it waits until such a node has been heard again or counts as out of reach.

**Test.** `FeedsTest.aMomentsSilenceAtAConsoleSiteDoesNotFailASuspension`, which failed before in both ways.

**Cost.** If a second console site has just been cut off, the refusal comes up to 3.5 s later.
