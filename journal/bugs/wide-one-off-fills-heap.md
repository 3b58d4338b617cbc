# A one-off of a megabyte, to a wide stream, ran a node out of memory

**Found by** the first run of `LimitsTest`, which draws batches, scripts and readers at and around the manual's limits, against three real nodes. One of them, with a heap of 256 MiB, died in `BatchParser.request` within seconds.

**Cause.** A column that a row leaves out still takes memory, so 78,000 short rows of 64 columns are 45 MB, or 75 MB in columns that have doubled. A one-off's rows were then copied to sort them, and again to part those with a time from the rest,
and once more if any was bad. They were encoded up to four times, each into an array that doubled, and only then checked against the 30 MiB.
The queue that lets only one large body be parsed at a time went by its bytes, so 250 KB of `{}` counted as medium. And the bodies' budget counted a batch of 30 MiB as its body's 2 MB.

**Fix.**

- Rows are sorted and chosen by number, and bad ones are dropped in place. Long columns grow by an eighth.
- A large batch is encoded once to learn its size, refused if that is too much, and then written into an array of just that size. The digests for an idempotency key are taken without an array. The bytes are the same as before.
- A body with over 256K values counts as large. While batches that await a receipt are over 8 MiB larger than their bodies, a large body gets 429 before it is parsed.

**On the way.** Gathering the batch in pieces still took twice its size, and a node died of that too. The next heap dump showed idle threads that kept their last task, [a bug of that day](java-function-hangs-or-crashes.md).

**Test.** `LimitsTest`, with heaps of 384 MiB, where a node also died without the fix. It takes about 40 s on two cores.

**Cost.** A batch of over 1 MiB is encoded twice.

**Left.** Ingest holds about four copies of a batch while it saves and sends it, which is 120 MB for the largest. We have not shown that a heap of 256 MiB is enough for that.
On busy cores such a batch also had the trio answer 503 to others for some seconds.
The test doesn't draw backups or the limit on connections.
