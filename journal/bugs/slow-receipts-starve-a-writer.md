# A writer fell behind for good once receipts took over a second

**Found by** an independent tester of the clients (a model), as a lead. With one-node sites 400 ms apart and the agent's own node dead, its spool grew from 4 to 42 batches in 50 s, at ten rows a second.

**Cause.** A writer makes four batches a second, and had at most four in flight.

**Fix.** While receipts take over 750 ms and the site refuses nothing, up to 16 small batches are in flight, 8 KiB in all. It was [32 KiB at first](agent-stays-behind-on-narrow-link.md).
We dropped two other ways on paper. Cutting fewer batches breaks the promise that rows reach the spool in 250 ms. Merging waiting ones would overlap a batch that may be saved already.

**Left.** A writer of over about 4 KiB a second still can't keep up with such receipts, since more bytes in flight would jam a narrow link, which looks the same.

**Test.** `SendScheduleTest.aSourceKeepsUpThoughReceiptsTakeTwoSeconds`, which failed before.

**Cost.** A slow site has up to four times as many of a writer's requests waiting, until it answers 429. A writer with a backlog reads 16 files into memory, not 4.
