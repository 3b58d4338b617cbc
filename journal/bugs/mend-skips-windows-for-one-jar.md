# A mend skipped windows if a node other than the placer lacked the jar

**Found by** the developers, by reading.

**How it showed.** On three real nodes, six windows were gone when only the placer had the jar. In one run in which two had it, none was.

**Cause.** Only the placer looked for the old text's functions. The rerun then failed elsewhere, and its windows were given up.

**Fix.** Each node warns `jar-missing` while a stopped query needs a function that it lacks, and the placer refuses the mend by those warnings.

**Test.** `MissingJarTest.everyNodeSaysForItselfThatItLacksTheJar`.

**Cost.** None. A node that starts without the jar after the check can still fail the rerun.
