# A result whose JSON was far larger than its values never came

- **Found by** an independent tester of SQL (a model).
- **How it showed.** 10,000 rows of 50 numbers with long Chinese column names gave no window and no end in 45 s, on heaps of 384 MB.
- **Cause.** `Result.of` wrote all rows as JSON, here 186 MB, and only then halved them until they fit in 16 MiB.
- **Fix.** It first counts the rows that fit, keeping no text and stopping at the limit. It still halves, so that a gateway of 0.3 gives the same rows for a window.
- **Test.** `LargeStateTest.rowsPastTheLimitOnJsonAreNotWritten`. Before the fix its result allocated 1.6 GB; it must stay under 64 MiB.
- **Cost.** Each result's JSON is generated twice, once to measure it.
- **Result.** The tester's script passes.
