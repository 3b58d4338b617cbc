# Rows from Kafka, and typed results in PostgreSQL

## The problem

A user whose probes already write to Kafka had to pipe a console consumer into the agent, which repeats or loses rows at each crash. The PostgreSQL sink wrote JSON, and took a JVM of 390 MiB for each query.

## Once each, from Kafka

Braid drops a batch that it has seen, but the agent stamps rows as it sends them, so a record that is read twice makes two different batches. The offsets must therefore change atomically with the batch. These were compared on paper:

| Where the offsets are | Verdict |
| --- | --- |
| In the consumer group, committed after the receipt | A kill between the two repeats up to a second of rows. |
| In the group, with each batch's span and offsets committed *before* it is sent, and stamps that follow from the span | Needs no disk. But each batch waits for the coordinator, the rebuilt batch must be the same in every later release, and Kafka syncs nothing, so its power loss forgets a batch that Braid has. |
| In the batch, for Braid to give back | Right through anything, but it changes the stored format and the API for one client, and expires with the batch. |
| **In the spool, committed with the batch before it can leave** | Chosen. Four syncs for each batch that has rows, so at most 16 a second. |

An ordinary spool sends first and syncs later. That would not do here: after a power loss Braid would have the batch, and the spool the older offsets. And a batch's file goes with its receipt, so a missing file can't tell "saved" from
"never written". So the batch is prepared under another name, and replacing the bookmark, which names it, commits both.

A batch can end inside a record, when it is full or one key's stamps run ahead. So a place is an offset and a count of rows. That needs a record's rows to follow from the record alone, which rules out `ris-live`, `bgpdump`, `fping` and `csv`.

The group still gets the offsets that Braid has saved, for dashboards of lag and for moving the agent. Their metadata names the spool, and says whether it stopped cleanly. Without that, a second agent, or a container with no volume, would
count rows twice in silence. The first draft overrode the refusal with `--from committed`, which would stay in a service's file for ever. `--take-over` names the one spool that is given up.

A backlog counts in the seconds in which it is sent, as all the agent's input does. Keeping the records' own times would need a watermark over the partitions, and a source for each straggler, since a source's spans can't overlap. That is not built.

`KafkaInputTest` kills the agent four times, and a node and the broker once, adds a partition, expires a record and moves the agent. Power loss is tested only as the files that it could leave.

A lost tail cost no new record on a real broker. But of 900 records in topics that were made again, none arrived: the exiting agent committed the old topic's offsets, which Kafka files by name, and each later run went on from those.
It also read by them for up to a second. Now the topic's id is checked before any record is taken and before each commit, at one round trip a poll, and a spool that knew the old topic reads the new one from its beginning.

## Typed columns

[The first sink](sinks-and-exports.md) rejected a typed table, since a replacement breaks it and an empty window leaves no trace. Two tables answer both: `braid_windows` keeps the place and each window's marks, and one statement writes it and the
query's own table. A new column is added. A column whose type changes stops that query's delivery, since `BIGINT` and `TIMESTAMP` look alike in an event, and a guess would store wrong values.

Events carry no types, so the sink asks a node for them with each window that has rows. Types in every event would cost each console what only the sink needs. The nodes describe only the newest version, so an older one's windows go by the table as it is.

`--typed` is not the default, because the manual told users to make a view with the query's name, and to give the sink no right to make tables.

Each query has its own thread and connections, so a locked table or a dropped query holds up no other.

## Figures

Three nodes, a broker and PostgreSQL ran on 12 cores of a busy machine. Each topic had 3 million rows from 500 sources, with skewed targets. One sink wrote 20 queries with `--typed`, one of them at 10,000 rows a window. In each run the count and the sum
of `rtt_us` in PostgreSQL equalled what was put into Kafka. One run each:

| The JVM's heap | Agent: CPU-s, 1 and 25 rows a record | Agent: MB resident | Sink: CPU-s in 37 s | Sink: MB resident |
| --- | --- | --- | --- | --- |
| Its default, on 125 GB | 16, 14 | 970, 910 | 7 | 910 |
| From 32 MB, with the serial collector | 16, 14 | 730, 850 | 8 | 500 |
| **From nothing, growing only if a third of the time is collection** | 16, 15 | 820, 700 | 8 | 370 |
| At most 128 MB | 21, 18 | 250, 240 | 10 | 250 |

We expected the serial collector to stay small. It grew its old generation to 560 MB. A fixed limit is no default, since a routing table or many large windows need more.

The agent sent at most 244,000 rows a second in every run. That is the bound on a batch's size, four times a second, so reading Kafka is not the limit.
