# A row keeps its own time

**The problem.** The agent gave every row the present time. So a collector that had lagged put ten minutes of lost pings into one live window, with exit status 0 (`agent-counts-a-backlog-as-now`). Kafka's backlog after each restart did the same.

**The rule.** A row within 5 s of the agent's clock is moved to the present, so ordinary pipelines stay live. An older one keeps its time, and is late. `--speed` is the only way to shift a recording.
The WebSockets of RIS Live and Atlas still count when they are heard: Atlas reports a result well after its timestamp, and the stream's time is when an outcome became known. On a pipe the same formats keep their times, since a pipe may be a download.

The writer has covered that time already, so old rows can't go in its own batches. These were compared on paper:

| Option | Verdict |
| --- | --- |
| Refuse them | Right for a pipe, but a Kafka agent would lose its backlog at each restart. |
| One-off requests | Two with equal rows count once, so a repeated row could be lost. They can't be asked about either, which [parcels](kafka-parcels.md) need. |
| A span for each relayed part | It changes the stored format and the closing of windows. |
| **Relay them under a source with a new name** | Chosen. Nothing changes in the nodes. |

Such a carrier has one batch for each window. A minute for each would be fewer requests, but a site refuses a whole batch if its start has expired. A site remembers at most 100,000 sources,
so a writer uses one name for each cut, and the Kafka agent at most about ten a second.
That costs speed where a backlog is sparse: with two batches in flight, 600 rows in 600 windows left at about 28 a second on an overloaded machine.

**Moves can reorder a key.** If an announcement is moved forward by 4 s and its withdrawal comes late, `LATEST` would keep the announcement. So the writer remembers the last stamp of 100,000 keys, and a late row follows it. After a restart it knows only where the last run ended,
and moves a keyed row from the 5 s before that to there. That failed in five ways, and [the order is now saved with the row](input-order.md).

## Values that can't be read

`1.10` at the end of an AS path gave a null origin, because whatever wasn't digits was taken for a set. Reading the other formats for the same kind found these, which are bad rows now:

| Input | It gave |
| --- | --- |
| A path that ends in anything but a number or a group, or in a number over 32 bits | A null or impossible origin |
| RIS Live's `path`, `withdrawals`, `announcements` or `prefixes` that is no list | A null path, or no rows |
| A session's state that is no number | No withdrawals |
| An Atlas packet with no `rtt` that is no loss or error, a `result` that is no list, replies with no address | No rows |
| A round trip beyond 64 bits | Its lowest bits |

`UnreadableValuesTest` puts drawn junk in each place. On 0.6, 11 of its 18 cases fail.
