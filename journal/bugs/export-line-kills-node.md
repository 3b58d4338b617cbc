# Exporting one batch of a wide stream ended each node that was asked

**Found by** two independent testers (models), of ingest and of the gateway. An acknowledged batch of 7 MB had a line of 200 MB, since a line names every null. The node built it whole,
and then copied it.

**Cause.** That, and a guess of 64 bytes a row for the budget. Reading the code showed a second way to the same end: sixteen exports could each hold a page with a batch of 30 MiB.

**Fix.** `ExportLine` gives a line in pieces of 256 KiB, as the client takes them. Exports share three budgets: for pages being fetched, for pages held, and for decoded rows, which are
now reckoned from the schema.

**Test.** `BatchesTest.exportsOfTheWidestBatchTakeTurnsAndComeInPieces`.

**Cost.** A reader that stalls in a very large batch holds up other exports of large batches until it is reset, which takes 60 s.

**Rerun.** Its script and `export-fills-heap` pass on real processes.
