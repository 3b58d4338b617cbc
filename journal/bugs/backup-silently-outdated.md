# `braid catalog backup` gave an old catalog, with no warning, while the first node was cut off

**Found by** an independent tester of the operator's tools (a model). The backup lacked a query and a revocation that had been acknowledged, and `braid revoke` listed nothing.

**Cause.** Both read the copy of the first node that answered.

**Fix.** They look for a node that hears the placer. If there is none they still print what they have, since a backup is wanted most when the catalog has lost its majority, but they warn and exit with 1.

**Test.** `ConnectionTest.aBackupComesFromANodeThatHearsThePlacerOrFails`, which failed before.

**Cost.** 4 s for each node that is cut off.

**Rerun.** The script holds.
