# Saving each of Kafka's records once, with no spool

**The problem.** Only the agent's spool knew how far the saved batches reached, and the group's offsets followed a second later. [A take-over](kafka-take-over.md) after a lost spool guessed: it exported the last
rows and passed over equal ones. That needed a read token, refused compacted topics and expired records, and left "may count twice" as the only way on. A second guess lost records outright: offsets that named
another topic's id were left out, so a mirrored group passed for a new one and began at the topic's end (`kafka-mirrored-group-is-ignored`).

[A later change](covering-read-time.md) took the timer out of the writer, and mended some of the rules below.

The options were compared on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Store the offsets in the batch that has their rows | The first plan. It changes the stored format, the export and the API, and a successor still needs a read token and must fence batches that are on their way. It also fails once rows [keep their times](own-times.md): one poll then becomes several batches, which aren't saved together. |
| Put each row's offset in an extra field | No new format, but it is the old take-over with another identity, and costs bytes in every row. |
| Send every row under a fresh source, and let the agent's own batches hold the window | The window would wait on another source's failover, perhaps at another trio. One failed node would make rows late. |
| **Name the batches in the group before they leave** | Chosen. The earlier entry had dropped it, because a batch would wait for Kafka. It needn't: if the commit fails, an empty batch takes the span at once. |

A *parcel* is the rows of one poll. Its label goes into the offsets' metadata: the time of packing, the span of the source's own batch, and a random name for the batches of late rows. The label and a row's own time say which batch the row is in.
The next commit moves the offsets past the parcel. Whoever finds a label does two things:

- It sends an empty batch over that span. A 409 means that the recent rows are saved. A 200 means that they never will be, and they go as late rows.
- It reads the parcel's records again, and sends the late batches again. Two versions of one overlap, so one is saved. Records that have expired or been compacted away meanwhile change nothing for the others.

Both rest on a rule that ingest already had and checks by model: of two overlapping batches, one counts. Kafka's static membership fences the last agent's commits, so any start is a take-over, and `--take-over` is needless.
This deleted `TakeOver`, `SavedRows`, `Bookmark` and the files of refused batches: refused rows just stay in Kafka.

## Traps

- The empty batch must be the same whoever sends it, or an earlier question passes for the rows. Its bytes depend on the number of columns, so the label has that.
- The question must come before the source covers any time. A successor with the same name could otherwise overlap the span itself. So the agent joins the group before it opens its writer.
- An agent whose own batch gets 409 says so in the label before it exits. Its rival may be another sender with that name.
- Mirrored offsets are refused, not followed, since MirrorMaker may translate an offset to an earlier one.

## What failed

- The first draft read the offsets through the consumer. After a topic was made again, it hung for good: the consumer noted the old topic's leader epoch, and took all newer metadata for stale. The admin client reads them now.
- It also left new partitions to Kafka's rebalance. A static member that joined just as one was added kept the old assignment, and never noticed. The agent now compares the count at each poll.
- A fenced agent's commit can fail like that of one that has timed out, so it joined again and took the group back. A run now takes the group from another agent only at its start. `KafkaInputTest` found all three.
- It told a mirror from a topic that was made again by the cluster's id, and read the latter whole. The tester's script then saved ten records twice: its two brokers have one id, as any do that come from one recipe. That was one more guess. Offsets of another topic are always refused now.

## On real processes

Each ran once, on a machine with more work than cores, and saved every row once.

| Check | Faults | Rows |
| --- | --- | --- |
| `campaigns/kafka-take-overs.py` | Twelve successors, with new spools or the same name, beside paused nodes. Five of their predecessors were still alive. | 6,002 |
| `campaigns/topic-through-power-loss.py 1 8` | Eight failures of the spool's disk. None met a full one. | 4,038 |
| `regressions/outputs/topic-to-tables.py 1 12` | Twelve kills and pauses of the agent, the broker, nodes and the sink, with four partitions and aborted transactions | 233,824, of which 119,012 were on time |

## Offsets that are set after a kill, with no spool

This still counts the last parcel twice (`kafka-reset-without-spool-counts-twice`). Setting a group's offsets drops their metadata, and so the label. A new agent then can't tell these apart:

1. An agent saved records 100 to 119, and died before its next commit. Its spool was lost, and an operator set the offset to 100. The new agent must begin at 120.
2. An agent died just before it sent those records, or was stopped at 100, or there never was one. The operator set the offset to 100. The new agent must begin at 100.

Kafka has the same records, offset and empty group in both. The site differs, but an ingest token reads nothing, and a batch has no offsets. These were tried on paper:

| Option | Verdict |
| --- | --- |
| Commit the parcel's end, and keep its start in the note | The same step then loses the parcel, which is worse. |
| Commit again as soon as a parcel is saved | A further round trip for each. The parcel is still open between its receipt and that commit, so the script would only fail less often. |
| Keep the note in a second group | It needs a further ACL, so agents that follow 0.7's manual would stop. No membership fences its commits. |
| Refuse offsets that no agent has set, unless a spool knows them | That refuses the second history too, which is how an operator chooses a start. Whoever confirms the offsets knows no more than the agent. |
| Ask the site whether this source's last run was cut short | A new machine has another name. And the answer doesn't say where the parcel ended. |

So it takes an operator's step that the move doesn't need. Left alone, the group has all that a new agent needs.

## Costs

One parcel is in flight, at most ten a second, of up to 50,000 records. A window waits for one commit more, and up to 2 s when Kafka's coordinator hangs. Throughput was not compared with 0.6.
If Kafka loses a commit that it has acknowledged, the spool's copy makes up for it. If the spool is lost too, the last records count twice.
