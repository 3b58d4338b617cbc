# Non-ASCII SQL took the catalog past 32 MiB, and a node on an empty disk then crashed every node that it asked

**Found by** an independent tester of the overlay (a model), with 36 queries of 1 MB in a script that takes three bytes a character.

**Cause.** The catalog's limit of 12 MiB counted characters, and the overlay threw for a message of over 32 MiB.

**Fix.** It came with two others. The limit [counts bytes](replaced-tables-stop-sql.md), and the overlay [carries 64 MiB and refuses more](stored-batch-crash-loop.md), so a catalog that 0.3 let grow can still be fetched.

**Tests.** `DefinitionsTest.theCatalogsLimitCountsBytes`, and `MessengerTest` for the message.

**Cost.** A catalog that is over the limit in bytes takes no more SQL until some of it has gone.

**Rerun.** The script that showed it passes on real processes.
