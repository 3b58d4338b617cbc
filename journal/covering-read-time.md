# Covering only time that has been read

**The problem.** An empty batch says that a source had no rows. A `StreamWriter` sent one every 250 ms, by a timer that knew nothing of its input. Whenever the reader stood still, the timer spoke for it:

| The reader waited for | Seen |
| --- | --- |
| A parcel's receipt, through a cut of 20 s | 19 held windows came empty, with no source missing |
| Room for late rows, through a cut of 45 s | 23 such windows, and 475 of 1,712 fresh rows in none |
| A receipt, after another agent had taken its group over | Its empty batches overlapped the successor's. One 409 was taken for success and lost ten rows, and another ended the successor. |

## The rule

A source covers a moment only once all that had reached its input by then is in a batch. A row's age is judged against the covered point, and its stamp is when it reached the input.
So a window that waited gets the rows that it would have had, and one that didn't wait is not covered. The site marks only the window in which it gave up on the source, as for any probe.

**Parcels.** `ParcelWriter` has no timer. Its input says how far it has read, and each parcel covers that much, with rows or without. For Kafka, the agent notes the clock, asks for each partition's end, and has read up to that time once it has reached them all.
A backlog comes a partition at a time, so `ArrivalOrder` merges the partitions by their records' timestamps, and pauses those that are ahead.

**Pushed requests.** The backlog is at the sender, which sends nothing new until it has an answer. So an empty inbox proves nothing after a stall. While the site still waits, `CatchUp` covers time only as far as the slowest sender's samples have come, and waits for each sender that it has answered.
It ends when they fall silent, or when the samples stop gaining on the clock. That is a guess, which costs time when it is wrong: up to 6 s for a sender that doesn't return.
A request that begins during that is sorted by time, since a backlog may come series by series. The log counts a request's first rows, so it keeps a sorted request under another key, and one that 0.7 began goes on unsorted.

**Pipes.** The timer stays, since rows go to a spool and never wait for the site. `WatchedPipe` knows when the pipe was last empty, and `ReadTime` stops the timer once that is over a second ago. The rows then keep their own times, and take the covered point with them.
While they gain on the clock, and for a second more, an empty pipe proves nothing, since a slower stage may come before it.

## One owner

Every span is committed to the group before it is sent, empty ones too. So Kafka's fence also fences the batches. The one batch that needs no commit is the millisecond that ends a run, since an agent that has lost its brokers must still send that.
A parcel's span has at least two milliseconds, so a 409 whose `covered_until` reaches the parcel's end can only be the parcel's own batch.

Who has been replaced goes by an epoch in the note, which a run's first commit raises. Being fenced proves nothing: a broker that loses the end of its log goes back to an earlier member, and an expired membership comes back under a new id.
The epoch is at least the clock's time, because setting the offsets by hand drops the notes.

## Options

They were compared on paper, and only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Keep the timer, and stop it while a parcel waits | It mends one wait. The registry, a commit, a freeze and a backlog are four more, and a replaced agent would still cover time. |
| Let the timer run up to 2 s ahead of the reading, as for a feed | A short pause of a broker would then mark no window. But the first two held windows would be empty, which is the bug. |
| Tell the site not to wait whenever the reader waits | The held windows then come empty and unmarked just the same. It is right only when the input itself is lost. |
| Put the epoch in the source's name | No 409 could be mistaken. But every restart would be a new source, perhaps at another trio, and the rows would have to travel as relayed ones. |
| Have a 409 name the batch that it met | It changes the protocol and the verdicts of ingest, and still leaves a successor to be refused by its predecessor's batches. |
| Send a backlog in the source's own batches, even where the windows have closed | It needs no carriers. But after a pause of 2 s, rows that 0.7 counted would be late. The agent now asks with an empty batch where the site waits, and goes on from there. |
| Begin a run at once, whatever the backlog | Honest, but `--from-beginning` would hold a small site's results for up to five minutes. A run begins when the input is read up to the last 5 s. |
| Know that a pipe is read when its rows' times stop gaining on the clock | It would serve programs too. But times in whole seconds, or one pause of the collector, pass for the end of the backlog. |

## Traps

- The question about a parcel's fate was an empty batch over its whole span. That closes a window which the parcel's rows are about to be carried to. It now takes one millisecond. A label of 0.7 is still asked about in the old way, since 0.7 may have asked already.
- A failed commit was followed by an empty batch over its span. From a replaced agent, that is one more rival. The span is now just used again.
- An agent that loses its whole network sees the brokers fail first. If it then kept offering its last batch, that would arrive at the heal and free the held windows. So the site must answer, and the brokers fail after that.
- Just after a freeze, a pipe's reader seems to be waiting though the pipe is full. A wait counts only once it has been seen twice.
- The first `CatchUp` counted the requests that it was owed. The campaign showed one shard's requests passing for another's, which was still backing off, and whose 15 rows were then late. Those that were turned away are now awaited by their digests.
- It took 500 ms of silence for a backlog's end. But Prometheus also backs off, for up to 5 s, while its own queue is full. Samples that stop over 2.5 s behind now get 6 s.
- It counted a new run's first wait among the 8 s in which samples must gain on the clock. That wait turns an early sender away, whose next try came too late.
- It also looked for a stall only before it waited for a request. A freeze within that wait gave four empty windows.
- A question that loses a race with the last agent's batch gets a 409 that says nothing yet. It was taken as final, which could end a successor, and is now asked again.
- A draft asked for a rebalance only when it had some partitions. A member that inherits none, as after its topic was deleted, then never got any. `topic-made-again-skips-records` showed it.
- A recording that is piped in never leaves the pipe empty. A reader that finds only late rows, from its start or for 2 s, covers the present as before.
- Kafka answers a connection's requests in order, so a question to the consumer waits behind a fetch of a quiet partition. The ends come from the admin client, and a fetch waits 50 ms at most.

## On real processes

[agent-inputs.py](../checks/campaigns/agent-inputs.py) draws cuts, pauses, kills, stops and rivals, and compares every window with what was sent. The machine had three to five times as much work as cores. No run lost or doubled a row.

| Input | Seeds that passed | Of those, from a parcel that 0.7 left | On 0.7 |
| --- | --- | --- | --- |
| Kafka | 4, and 1 beside probes | 2 | Seed 2 had 25 empty windows. |
| Remote write | 3, and 1 beside probes. Two earlier runs found the traps above. | 1 | Seed 2 had 15. |
| A pipe | 1, and 1 beside probes | | One short run passed. |

The runs beside probes failed at first, because the check expected a mark on every window after the site had given up. The site gives one. The check now asks that the agent leaves those windows uncovered.
Pushed samples are excused from that: once the site has stopped waiting, the agent covers the present while its senders still back off.

Each of these ran once, with all of 0.8's changes to the agent, among them the order that each row now carries and the memory of samples. The load varied, so they are rough.

| | 0.7 | 0.8 |
| --- | --- | --- |
| Avro at 150,000 records a second, all live: the agent's CPU for each | 2.8 µs | 3.3 µs |
| Remote write from eight senders, on one core | 184,000 a second | 136,000 |

After a pause of 15 s at 80,000 records a second in 16 partitions, an early build was live again within 15 s. With a pause of 60 s, a late build's first run kept only 40,000 a second live before any fault, while a test with its own broker shared its cores.
The second, without that test, was live within 15 s of the pause's end.

## Far brokers

A window waits for one or two turns of the Kafka agent. The first design was tried only beside its broker, and its turn took [six round trips](bugs/kafka-far-brokers-make-windows-late.md). It now takes two: the ends beside the fetch, and then the topic's check beside the commit.

| Round trip to the broker | Windows before | Now, in one to three runs on a busy machine |
| --- | --- | --- |
| 200 ms | 1.3 to 2.3 s | 0.4 to 0.8 s |
| 300 ms | 2.0 to 3.4 s | 0.6 to 1.1 s, and 0.8 to 1.7 s beside other tests |
| 500 ms | Not run | 1.8 to 2.9 s |

Beside three probes, at 200 and 300 ms, no window lacked rows or marked the agent as missing.
From about 450 ms on, the fetch alone is a silence after which the writer asks the site, and that is a third round trip. Release 0.7 took under 0.2 s, since its timer covered time that it had not read.

A commit that overlaps the check can land on a topic that was made again, and the next run then asks for a reset. That race was one round trip long. So that it stays short, a commit overlaps only within three round trips of the last check, and 2 s at most.
Beside the brokers, or after a stall, the check comes first as before. If an overlapped check finds new partitions, the parcel is finished as after a kill.

These lost, on paper:

| Option | Verdict |
| --- | --- |
| Check the topic beside the fetch | The fetch could be answered after the check, with a new topic's records, which would count twice. |
| Ask for the next ends beside the commit | The turn is shorter, but what it covers is older by as much. |
| Check beside the commit of the question to the site | At 300 ms the question is due only after the check. |
| Don't ask the site after a silence | Rows would be stamped into windows that may have closed. |

## Costs

- A Kafka agent commits four times a second while its topic is quiet, where it was two, and eight while it is busy, where it was ten. Each parcel also asks for the partitions' ends.
- Parcels declare no span, since a commit comes before each. So a dead Kafka or pushed agent holds a window for about a second, and not half of one.
- A pause of the brokers now holds windows for the agent's lease, and then marks them. Before, they came on time and empty.
- One partition with no leader stops the reading of all.
- A row that waits behind a record whose timestamp is over 5 s too late, but not in the future, can be late in a window that waited.
- The note and the label each gain a number, so 0.7 can't read a group that this release has committed to, until its offsets are set again.
