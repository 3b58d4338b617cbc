# Replacing one fixed table a dozen times ended all query changes

**Found by** an independent tester of the gateway (a model). The 13th replacement of a table of 980 kB got 422, and so did every script after it. With ordinary rows, each replacement
took longer than the last, and the eighth timed out.

**Cause.** Definitions were only ever appended, and each script bound all of them again. The limit also counted characters, not bytes.

**Fix.** Each script ends by dropping the definitions that no standing name and no query reaches, before the limit is checked. A script is planned on only the definitions that its
names reach. The limit counts bytes. A query made by 0.3 keeps every text of the names that it mentions, since it isn't known which it read, until its script is applied again.

**Test.** `DefinitionsTest.aReplacedTableGoesWithTheLastQueryThatReadsIt`.

**Cost.** The placer reads the tokens of all definitions for each script, on a worker.

**Rerun.** The script that showed it passes on real processes.
