# A test with no seed failed 3 runs in 100

**Found by** CI, where `LayoutTest.aRampByRowsKeepsItsProbesAndRaisesTheirRows` got 24,750 for 5,000. An independent reader (a model) found the cause.

**Cause.** Its scenario had no seed, so `ScenarioFile` drew one, and the default churn sometimes made a probe join late. Three more tests of the lab, `ClientLoopsTest`, CI's `quick.yaml` and every jqwik property drew fresh seeds too.

**Fix.** `ScenarioFile.parse` demands a seed. Only a scenario file, which a person runs, may go without. Each property names its seed, with as many tries as before, and `.ci/run` refuses one that doesn't.

**Test.** The lab's tests fail at once if a seed is left out.

**Cost.** CI no longer explores new cases. To do that, take a property's seed out.
