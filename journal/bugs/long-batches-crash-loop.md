# A backlog sent as long batches ran all three members out of memory, again after every restart

**Found by** an independent tester of ingest (a model). 70 probes were cut off for a minute, and each then sent its backlog as one batch of 7 MB. All got on-time receipts, and then
all three nodes died.

**Cause.** Reading a window loaded the whole of every batch that touched it, late ones too. So one second's read held a minute of the site's data.

**Fix.** A read loads only the batches that the seal names, 8 MiB at a time. If there is more than one such piece, each long batch is cut down to the window's rows, on a worker, before
the next piece is loaded. An ordinary window is one piece, and is read as before.

**Test.** `LongBatchTest`: a window of a 24 MB backlog came with all 24 MB, and now comes with its own rows.

**Cost.** Each window of such a backlog still decodes all of it, as it did before, and now also encodes its own rows again.

**Rerun.** The script that showed it passes on real processes.
