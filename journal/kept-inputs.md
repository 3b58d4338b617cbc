# Leaving a site out without fetching the history again

## The problem

At 155 sites, `anomalies` came 5.2 s after the light queries when one small site was left out. The region's two replicas fetched their look-back from 30 trios at once. Each received 180 MB where 40 were needed, and its kernel dropped 60,000 datagrams.
With six trios that [had not shown](after-a-loss.md), and we had concluded that no state need be carried over. **That conclusion was wrong** for a large region.

`benchmarks/growth/LostTrio.java` makes it small: a simulated region of 30 trios, whose sockets hold 2,000 datagrams, and whose code is charged three times what it takes here.

## The limit

Once the replica knows, it must work through the three held windows, and the last must cross an ocean of 120 ms. Newer windows need a round trip to the far route feeds. So the floor is about 0.3 s, whatever the trios and the look-back.
Anything that is in proportion to the look-back must therefore happen before the decision, or be in proportion to the lost site alone.

## Options

| Option | Verdict |
| --- | --- |
| Let the site's earlier rows stay in the look-back | No replay at all. But each window promises to count none of a left-out site's rows, so it changes answers. And a twin that starts within the look-back could never get the same state. |
| A budget of bytes in flight | It stops the overrun, and leaves the fetch and the work. See below. |
| Keep each site's sums, and merge them for each window | A stage would look up 30 tables for each key, in every second, to save work once a day. On paper. |
| Subtract the lost site's frames from the state | In proportion to the lost site alone. But `MIN`, `MAX`, distinct counts and any filter on a second's sums can't be undone, a group must know when it is empty, and the old variant may still be needed. It needs the kept frames too. On paper. |
| Keep the frames on the replica's disk | No heap, but every frame is written beside the log's syncs. On paper. |
| **Keep the frames in memory** | Chosen. It needs nothing of the operators. |
| **And build the next variant's history during the wait** | Chosen. The stage is idle for those two seconds. A variant's frames depend on its name alone, so a wrong guess can only waste work. |

## What each gained

In the simulator, with 4,000 rows a second at each trio. The time is from the replica's hearing the decision until the consoles are live. Bytes and CPU are one replica's, in the 10 s from the cut, and it receives 7 MB in a calm 10 s.

| | Live after, ms | Worst window, ms | MB received | CPU, s |
| --- | --- | --- | --- | --- |
| Before | 3,378; 3,509; 3,392 | 5,370; 5,330; 5,280 | 28 to 31 | 2.1 to 2.4 |
| Kept frames | 607; 530; 652 | 2,580; 2,360; 2,700 | 7.2 to 7.4 | 1.0 to 1.2 |
| And the history built during the wait | 373; 375 | 2,330; 2,200 | 7.2 to 7.4 | 0.9 to 1.1 |

With three times the rows and four times the charge, the time before was 6.1 s, and the replica received 82 MB. That size was not run after.

On 105 real processes (`scenarios/lost-trios.yaml`), before and after all the changes on this page, alternately. Other work landed between the two commits. Its two sites have five trios each. Every checked answer equalled DuckDB's.

| | Worst window: a cut; a power loss, ms | Datagrams that the kernel dropped | The host withheld, CPU-seconds |
| --- | --- | --- | --- |
| Before | Did not finish | | 2,774 |
| After | **4,359**; 2,687 | 0 | 660 |
| Before | 5,035; 5,671 | 152,030 | 399 |
| After | **3,885**; 3,101 | 0 | 540 |
| Before | 4,527; 2,839 | 125,707 | 35 |
| After | 3,225; 2,993 | 0 | 39 |

So the overrun is gone, but the cut met its 3.5 s only on the quiet host. The largest cache at the end of a run was 5 to 13 MB.
**No node counted a prepared variant as used in those runs,** so on real processes only the kept frames' gain is shown. The cause is not traced: their heaps of 1 GiB may have lacked the room, which must be twice the state.
One was used on 12 real nodes with a light load.

At 155 sites on 465 machines, with the kept frames and prepared variants, `anomalies` was no later than the light queries in two single losses. The third of three losses cost it 5.1 s, more than any other query. That is not traced. `scenarios/come-and-go.yaml` was not run again for these changes.

## Why it is safe

A kept frame has the bytes that the trio would send again, so the risk is not in the answers. It is in the [proof](quarantines.md) that consoles agree, which counts on two refusals.

- **A node in quarantine is refused a new epoch's frames.** With the held windows' frames at hand, it could finish them unseen. But the quarantine is imposed no later than the epoch, so a node that knows the variant knows of it. It then drops all that it has kept or prepared.
  `KeptInputsTest` shows such a node finishing windows if that rule is taken out.
- **What a placed replica has given counts only if that one can report it.** My first design kept every input. On paper a final replica then finished a window with a frame from a replica that had since gone into quarantine, and the placer cut below that window. So only trios' frames are kept, on which the proof never relies.
  Later stages have few inputs, and fetch those again.

A prepared replica is held before its first window, and is in no report. It is taken only if the catalog's epoch reads the same trios and begins no earlier.
Kept frames end with their replica, so a replaced query has none. A trio's go when its members change, or when it has stopped or begun again.

## Wrong guesses

- The first build received *more* than before, 45 MB. A variant whose first window was under four seconds old took the path of a new query, and asked for 59 windows of measurements before it knew that it needs 30.
- I meant to prepare whenever a window was 600 ms late. Where probes die, that is every few seconds. So the stage asks the late trios, and prepares only for those that don't answer.
- Small frames come through [combiners](fan-in.md), and a group's frame can't be taken apart. It serves if all its trios still count, so only the lost site's group is fetched again: at most seven trios of 4 kB a window.

## What it costs

- Memory: a stage's input for its look-back and four more windows, within an eighth of the heap. It is a cache, so any other use takes its room. The oldest windows of the largest holder go first, and are then fetched.
- A second state during the wait, which the decision would have needed anyway. A false alarm costs one replay at low priority, at most once in 20 s.
- A trio's members now answer a question about their site stage.
- A query without `leave_out_after` keeps nothing, so an operator's suspension still fetches its history. So does a replica that began from a snapshot within its look-back.
- A stage with tables fetches its shares again, as before, and prepares nothing.

## Histories that nobody has kept

An operator's suspension, a stand-in and a short heap still fetch a history. Inside a region nothing is paced, both members send each frame, and each sender's window is its own.
So a run now lets the trios of its region have 1 MiB under way in all, or two frames each. It does that by the windows that it allows, so the overlay is unchanged.

By itself, in `ReplayCostTest`, a replica of 17 trios that needs about 52 MB received 100 MB without it, and under 65 with it. Its gain in time was not measured apart.

At first it applied to all trios. By arithmetic that would have held a global stage to 3 MB/s across an ocean, and far senders are paced anyway.

## Standby feeds

A feed is another version, so its trios had retained nothing for it, and computed its look-back from the log. But its site stages have the same programs as its query's, whose frames they do retain.
A feed's site stage now meets wants from that cache. It takes none from its own first window on, since a hold on the feed must stop those.

| Option | Verdict |
| --- | --- |
| Replay at a lower priority | The work stays, and a busy cluster never gets its feeds. Not built. |
| The feed's replicas subscribe to the query's streams | Those have the query's holds and tokens. Not built. |
| **The feed's site stage reads its query's cache** | Chosen. A query with tables or in a shared job lends nothing. |

In `ReplayCostTest` the trios' runs for a feed fell from 2,454 to under 1,020. On 15 real nodes at 900,000 rows a second (`scenarios/standby-feeds.yaml`), three runs each:

| | Old windows that site stages computed, with the query's own catch-up | Cores in the feeds' first six seconds; calm |
| --- | --- | --- |
| Before | 1,239; 1,083; 1,166 | starved; 2.99; 3.53. Calm: 1.0 to 1.2 |
| After | 721; 624; 778 | 2.70; 2.40; 2.82. Calm: 1.1 to 1.3 |

**So the start is only about a third cheaper.** The feed's replicas still replay all 59 windows of both inputs, at their query's priority, and the feed then costs as much as the query. Neither was changed.

## The return

A site's return replays nothing, since its variant gathers the look-back as it happens. But in a shared job that variant may be running already, for a member that waited, with the whole outage still to work through.

| Option | Verdict |
| --- | --- |
| Priorities alone | [Done earlier](bugs/waiting-query-delays-its-job.md). One run goes through its windows in order, so the live member still waits. |
| The run jumps to the present, and a second one fills the gap | Two states, a replay at each jump, and the waiting member gets only background work. Not built. |
| Don't share a job between queries that wait and queries that don't | It costs a second job all day. Not built. |
| **The placer takes the site back once that variant has caught up** | Chosen. |

In the simulator, after an outage of 150 s and with 150 ms for each step of work, the live member had 68 late windows, of up to 50 s. Now it has none.
The cost is that its windows do without the site for longer: 104 s after the cut healed, not 12. The waiting member's worst window took 60 s, not 57, since both variants run meanwhile.

At 155 sites and without this rule, the live members had windows of up to 2.9 s after one return.
`scenarios/waiting-query-delays-its-job.yaml` **still has no verdict** on real processes. Two tries on a shared machine were late before the fault, and three on another were stopped at 255 s, before they had reported.
