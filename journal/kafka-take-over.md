# Taking over from a Kafka agent that is lost with its spool

The group's offsets follow the receipts by up to a second. Only the spool knew the rest, so `--take-over` saved those records again. The options were compared on paper.

| Option | Verdict |
| --- | --- |
| Commit each batch's span and offsets before it leaves, and later ask the site whether it has that span | A batch would wait for Kafka. With the brokers down, a site would wait five minutes for its only source. |
| Reserve a future millisecond for each poll's records | Nothing waits, but a poll must fit one batch, and every row is later. |
| Store offsets in the batch | It changes the stored format and the API. Batches are in flight together, so the newest doesn't tell of holes. |
| Count the saved rows, and skip as many | Partitions are read in no fixed order. |
| **Export the saved rows, and pass over equal ones** | Chosen. An ordinary run pays only a few bytes of metadata. |

One rule holds at every commit: the saved rows of all records beyond the offsets are in the batches that the metadata names, by source and time.

- The agent stamps rows as it sends them, so two rows that differ only in `ts` stand for each other. It doesn't matter which of them is passed over.
- A batch may still be on its way, or come back with the lost machine. So the new agent fills every gap in the old source's time with an empty batch. Of two batches that overlap, only one is saved.
- While it passes over rows, the offsets stay where they were, and name its own batches too. A crash then needs no further state: the next run takes over in the same way.
- It refuses if the site lacks the batch before the named ones, which shows a wrong site or an expired log, or if the old agent is still sending.
- It refuses if [a record beyond the offsets may be gone](bugs/take-over-after-expiry-drops-new-records.md), since that record's saved row would stand for a new one.

If a batch was lost and a later one saved, the lost one's rows now come after the later one's. No take-over could keep their order and count each once.

`checks/campaigns/kafka-take-overs.py` kills twelve agents in turn, some during their take-over and some beside paused nodes. Three runs saved each of 48,003 rows once.
The first draft asked by refusals at every step, and took up to 22 s. Reading on in the export takes 3 to 4 s, the start of the JVM included.
