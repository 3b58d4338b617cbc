# One Avro record with NaN for a time stopped the agent for good

**Found by** an independent tester (a model). Each run exited with a `NumberFormatException` that named no offset.

**Cause.** A fraction was turned into a decimal before it was read as a time, and NaN has none.

**Fix.** It is read as its text, which makes the record a bad one. Two of the tester's leads were beside it: a `float` of 2³¹ became 2147483600, and a time of day was read as seconds since 1970.

**Test.** `AvroTest.aNumberThatIsNotFiniteCostsOnlyItsRecord` and `aWholeFloatKeepsItsDigitsAndATimeOfDayIsNoTimestamp`.
