# A mend skipped windows if a node other than the placer lacked the jar

**Found by** the developers, by reading.

**How it showed.** See the script of this name.

**Cause.** Only the placer looked for the old text's functions. The rerun then failed elsewhere, and its windows were given up.

**Fix.** Each node warns `jar-missing` while a stopped query needs a function that it lacks, and the placer refuses the mend by those warnings.

**Test.** `MissingJarTest.everyNodeSaysForItselfThatItLacksTheJar`.

**Cost.** None. A node that starts without the jar after the check can still fail the rerun.
