# A slip in `--site` kept later runs from starting

**Found by** an independent tester (a model), in our fix for [spools that followed the next run's site](spool-follows-the-next-runs-site.md). After one run with a misspelt site, every run without `--site` exited with 2.

**Cause.** The refused run left an empty batch, and the next run insisted that the misspelt site take it.

**Fix.** Only batches with rows hold up a run, and not if the nodes answer 404. Those then go to the new run's site, as in 0.5.

**Test.** The script of this name, which failed before. The case with rows was tried once on real nodes, and has no test.

**Cost.** None.
