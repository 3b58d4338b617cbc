# One --field into an object switched off the check for left-out columns

**Found by** an independent tester (a model). Ten answered pings were saved as lost.

**Cause.** A whole object counted as known once any path began with its name.

**Fix.** Only what is on a path is known. Any other field of an object that a path enters casts doubt on a left-out column, as one of the record itself does.

**Test.** `AgentTest.aFieldInsideAnObjectMakesNoOtherOfItsFieldsKnown`.

**Cost.** A record that rightly leaves a column out, and has such a field, now needs `--field COLUMN=COLUMN?`.
