# Avro references that reach two versions of one type stopped the agent for good

**Found by** an independent tester (a model). Each run exited with "Can't redefine".

**Cause.** References were told apart by subject and version, so one parser got both versions.

**Fix.** They are told apart by name, and the first that is met counts, as in Confluent's serializers.

**Test.** `AvroTest.referencesMayReachTwoVersionsOfOneType`.
