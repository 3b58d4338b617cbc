# Dates written as digits were read as times since 1970

**Found by** an independent tester of the clients and connectors (a model). `20270105104000.123` became the year 2612, and `5012027104000` under `ddMMyyyyHHmmss` became 2128, with exit status 0.

**Cause.** Any number that failed the pattern was taken for a time since 1970, and only two spellings of a date were recognised.

**Fix.** A number is refused if it would lie after 2286, as every date of 14 or 17 digits does, or if it begins with 0. Under a pattern of digits, so is one that has the pattern's length, or fits it with a 0 in front.
Refusing every number that fails the pattern would have broken files that have a time since 1970 in another column.

**Test.** Six cases in `AgentTest.valuesWithNoSingleMeaningAreRefused` failed before the fix. Its first version still took `05012027104000` for 2128.

**Cost.** A time after 2286 must be written as a date. With no pattern, 10, 12 or 13 digits that aren't `yyyyMMddHHmm` are still a time since 1970: nothing shows that they aren't.

**Rerun.** The tester's script found no guessed time.
