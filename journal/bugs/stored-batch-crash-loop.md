# One valid batch ended a trio's nodes, and a larger one did so again at every start

**Found by** three independent testers (models), of the gateway, ingest and the overlay, in five scripts (this one, `sparse-batch-kills-trio`, `sparse-batch-crashes-the-trio`, `wide-batch-kills-nodes` and `wide-batch-kills-donors`). A JSON batch of 3 MB, to a stream of 50 mostly empty `DOUBLE` columns, ended
each node that it was sent to. One of 16 MB was stored first, and then ended two nodes after every restart. One just under the limit ended the peers of any member that fetched it.

**Cause.** The limits were on the body and on the count of values. A null takes its column's full width, so a batch could encode to 57 MB. The overlay threw, on the loop, for a message
of over 32 MiB.

**Fix.** The gateway answers 413 to a batch that encodes to over 30 MiB, in either form, before ingest sees it. The overlay refuses a message that is too large, as it does when a queue is
full, and no longer throws; that covers every other caller too. Its limit is now 64 MiB, so that a record which 0.3 has already stored can be fetched. Dropping such a record would have
been wrong, since two members may each hold it and a resend would then be confirmed. An answer of the control API that is too large to pass on becomes a 422.

At first the largest message filled its peer's queue, and an older test showed that a small one was then refused. A message now counts as 32 MiB at most.

**Tests.** `BatchesTest.aSmallBodyThatIsTooLargeToStoreIsRefusedBeforeIngestSeesIt` sends a batch on each side of the limit. `MessengerTest` sends a message past the limit, which
threw before, and one of 58 MB.

**Cost.** A batch that encodes to between 30 and 32 MiB was saved before, and now gets 413.

**Rerun.** All five scripts pass on real processes. They now meet the 413, so none of them opens a log that already holds such a batch; only the overlay's test covers that.
