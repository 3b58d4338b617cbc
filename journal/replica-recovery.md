# Getting a replica back to the front

## The problem

The region stage of `anomalies` needs 59 windows of history. A replica that restarts has none, and one that was paused
has an old one. Until it is back its twin is alone, so it should be quick. But it usually returns onto links that carry
the twin's live windows, so it should move few bytes, and those at low priority. And when no twin is left, consoles are
stale until it is back, so then it should use everything there is.

## How big is a snapshot?

The snapshot has to be smaller than the replay to be worth having. Real plan and engine, Zipf-distributed prefixes, 500
routing changes a second, after 70 windows, one run each:

| Region | Input a window | State in memory | Snapshot | As windows of input | Taking it | Restoring it |
| --- | --- | --- | --- | --- | --- | --- |
| 3 sites, 20,000 rows/s | 39 kB | 5.0 MB | 0.92 MB | 24 | 25 ms | 13 ms |
| 12 sites, 80,000 rows/s | 167 kB | 12.4 MB | 2.75 MB | 16 | 113 ms | 68 ms |

So it is 2.5 to 3.6 times smaller than a 59-window replay, and a replica less than about 20 windows behind does better to
just go on. No fixed rule fits every query, so the twin reports its snapshot's weight in windows of input, and the late
replica takes the cheapest of going on, replaying and fetching. Before its first snapshot a twin guesses a fifth of its
state's size, from this table. That counts only bytes. Large states later got [a limit](background-work.md) for the twin's time.

## Options

Virtual world, real overlay, 150 ms between regions and 10 ms inside, no caps. A toy stage has five inputs of 8 kB a
window, 59 windows of history, and a snapshot that weighs 20 windows. Each cell is the time until the replica is at the
front and the bytes that reached it, as the range over three seeds. Every window at every console was checked.
`experiments/replica-recovery/` has the losers.

| | After a 30 s pause | After a 300 s pause | After a restart |
| --- | --- | --- | --- |
| Never jump | 2.3–2.9 s, 1.6–1.9 MB | 4.0 s, 19.9–20.7 MB | 3.0 s, 3.3–3.9 MB |
| Jump by replay | 2.3–2.9 s, 1.6–1.9 MB | 2.6 s, 3.3–3.4 MB | 3.0 s, 3.3–3.9 MB |
| **Cheapest of the three** | 1.2–2.8 s, 1.0–1.2 MB | 1.2 s, 1.0 MB | 1.3 s, 0.9 MB |

The virtual world charges almost nothing for computing, so the times flatter replay.

## Look-ahead

A consumer lets its producers run only so far ahead, which is what bounds its memory. After a site was isolated for 30 s,
the time from the heal until every console was current, in the same set-up:

| Look-ahead | Seeds 1, 2, 3 |
| --- | --- |
| Always 5 windows | 3.6, 3.4, 3.5 s |
| **5 on time, up to 64 when behind** | 1.3, 0.9, 0.8 s |

The target is 3 s. The wide allowance is granted during the stall, so it is already waiting when the links return.
Always allowing 64 was not built: a paused replica would wake to 30 windows that are already on their way at live priority.

## What went wrong on the way

**The first version was worse than never jumping.** After a 30 s pause it took 1.8 to 3.4 MB, against 1.5 to 2.4 MB. It
saw that it was behind, opened its look-ahead, and then jumped anyway, so it paid for both. It had not jumped at once
because the wants that it held from before the pause said that a consumer still needed its next window.

**The first fix cured two seeds of three.** Keeping the look-ahead narrow for a second while a twin is ahead left seed 2
at 3.4 MB. There the twin's answer took 700 ms to arrive after the wake-up, and the wait for it was 340 ms. The replica
concluded that it was alone, and pulled 28 windows at *live* priority: the very flood that this is meant to prevent.
A longer timeout would only have moved the problem. Now silence from a twin is not enough. A replica hurries only if
a consumer wants its very next window, or the lowest want has stood still for 1.3 s, or every twin says that it is starting
too. A want that keeps moving is being met by somebody else.

**A snapshot fetch could repeat for ever.** Five of the first 100 random-fault seeds ended with a replica that never
caught up. A twin kept its snapshot for as long as somebody read it, and a fetch that was slow ended so far behind that
another looked cheapest, which got the same snapshot again. One replica had restored window 187 over and over until
window 409. Now a repeated request gets a fresh snapshot, and a replica fetches at most once in 15 s. Results were right
throughout; only the check that every replica catches up found it.

**With every disk full, history crawled.** A recomputed window could not be stored, so the console node dropped the rest
of the batch and subscribed afresh for each window. It now keeps a small batch in memory on its way to the console.

## When the catch-up lane starves

On an overloaded machine a snapshot crawled across an ocean for 45 s. The guess was that this needed the overload. It
needs only jitter, which the lane takes for a queue. In the virtual world, a replacement 150 ms from its twin and its
inputs, with a snapshot of 2.7 MB and five inputs of 20 kB a window, took this long to reach the front (one seed):

| Path | Catch-up lane only | Live traffic after 3 s | Worst console delay with the latter |
| --- | --- | --- | --- |
| Clean | 8.3 s | 6.6 s | 182 ms |
| 2% loss | 9.8 s | 7.9 s | 182 ms |
| 20 Mbit/s | 11.4 s | 6.8 s | 209 ms |
| 5 Mbit/s | 35.6 s | 13.2 s | 331 ms |
| 30 ms of jitter | Not in 90 s | 7.5 s | 182 ms |
| 100 ms of jitter | Not in 90 s | 9.0 s | 182 ms |

A deadline that falls back to replay was not built, since the replay is heavier and uses the same lane. For the same
reason the input after a hurried snapshot, or of a replay that is not gaining, goes live too. It keeps the look-ahead of
five windows, which bounds the flood. The price is the last column, on a narrow cable.

The overloaded run also showed a slow replay being begun again every 3 s, each time for a gain of three windows. A replay
is now dropped for another only when that gains its whole length.

## Where a replica starts

Not by its clock. A replica whose clock was a day ahead would want windows a day ahead, and its producers would jump
there. It starts where a twin is, or else at the lowest window that live consumers want, or else where its spool ends, and
with none of these it waits. Old wants go to a second, temporary run, so that rebuilding an hour for one console doesn't
stop the live windows.

## The rules in 0.5

A run of a stage is a starting state, and then the frames since. A replica that is new, restarted or behind asks its twins where they are, and looks at which windows its
consumers still want. It then starts from whichever state moves the fewest bytes:

| State | Chosen when |
| --- | --- |
| The one that it has | It is only a little behind, or a consumer wants the next window |
| A *snapshot* of a running replica's | The state weighs less than the input that would rebuild it, or the stage is being split or merged |
| Its own checkpoint, or a baseline | The history is unbounded, and no twin is a shorter way |
| The empty state, as far back as the stage's history | The history is short, or nobody can give a snapshot |

A twin that lacks input can give no snapshot. A restarted replica then waits up to 30 s for it, since a replay would end at the same gap and slow the trios meanwhile.
Any replica waits as long if its own node is full and its twin is late.

A slice is a range of the hash of the stage's keys, its *key range*. A new slice asks each serving slice that overlaps it for their common keys, all as of one
window. So a split or a merge replays nothing at the trios. The replica that gives a snapshot only copies its keys between two windows. It encodes
the state on another thread, at a lower priority than its live work.

From the moment that it asks for a snapshot, a replica takes in its input as live traffic, in step with the donors, and holds it. So when the state has come, the
windows since are already there, and it needs only CPU to reach the front. An input that falls six windows behind the donors goes on as catch-up.

Recovery is urgent only if a console is waiting for it. While a twin is ahead, it travels as catch-up traffic and at a lower
priority, at the replica and at the trios that feed it. Snapshots and tables that have not come after 3 s travel as live traffic.

A narrow link may leave too little room for a backlog. If a replica's backlog would take longer than its stage's history, judged over 10 s, the replica *starts over*. It drops its state,
reads only live input, and is right again one history later: a minute for `anomalies`. That takes no more bytes than it did when it was on time. It is shown as `behind` meanwhile, and
replays at once if consumers come to need it. A backlog of up to six windows comes as live traffic instead.

Only a stage with a history of up to two minutes and no tables starts over, and over a narrow link such a stage gets no snapshot. A longer history's snapshot can delay other large frames there.

A consumer can ask for any old window. It comes from a spool if a replica has it. A replica takes it from its twin for a consumer that can't read that twin. If none has, a replica computes it
again beside its live work, and asks upstream in the same way, down to the ingest logs. So every replica can lose its
disk, or the whole cluster its power, without a gap.

## Lesser limits

- A site's own rows reach its consoles by way of another site. That is hidden behind the farthest site's rows, unless the
  round trip to the nearest site is longer still. A final replica then depends on one node for those rows. The placer sees to it that no node is
  needed by all of a query's final replicas, even at a cost in delay. After a repair, that can take a second move. If such a query has only two sites to run at, as when one of three is drained,
  a crash can hold its windows until a repair, which may use a drained node.
- A planned change ends a version in the future, and doesn't wait for console nodes that are down. It then needs two members of one
  of the query's trios, which keep those nodes from passing the end.
- A query that is dropped while nodes are in doubt ends at the present.
- A dropped query that still waits for a suspended site ends at the last window that it gave.
- No node's heap grows with a replica's lag. When a node wakes after minutes, those of its site mates and its twin grow by up to
  a third for some seconds (`scenarios/memory.yaml`).
- Queries and their snapshots may take two thirds of the heap together. If a snapshot has no room, the new replica replays its history. The snapshots and checkpoints of a table with a baseline may go beyond that.
