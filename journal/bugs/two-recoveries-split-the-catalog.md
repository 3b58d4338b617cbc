# Two `catalog recover` commands at once split the catalog

**Found by** an independent tester (a model), from the code.

**How it showed.** In virtual time, two nodes each published another set of members under the same version.

**Cause.** Both leapt by the same amount, and nodes compare catalogs only by their versions.

**Fix.** The leap depends on the node, so the higher version replaces the other everywhere. A change that the losing members agree on before they hear of it is still lost. No fix can prevent that: to each side, the other looks like the dead nodes that the force tells it to do without.

**Test.** `MembersTest.twoRecoveriesAtOnceEndInOneCatalog`. `neitherLosesWhatItAgreedBeforeTheyMet` is expected to fail.

**Cost.** None.
