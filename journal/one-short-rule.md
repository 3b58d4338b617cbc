# Closing by one short rule

[Closing by lease](closing-by-lease.md) has since replaced the test of soundness, and the guesses about cuts and slow clocks.
This replaces the rules of [Closing on evidence](closing-on-evidence.md), and keeps its read-through times and polls.

## The problem

Closing had 33 bugs, and three were open. Most had one root. To give a dead probe that declares nothing only 500 ms, a trio guessed which nodes that probe used, and
asked only those. Every probe that broke the guess lost rows: one that moved, took turns, followed a receipt's list, or came back to a node. Each fix remembered more. In an audit of 35 single faults, 371 of 144,377 rows of
such probes were late, 210 of them from one cut between the probes and a node that its peers still heard. With no fault at all, a probe that sent once a second lost up to 35% of its rows, since the grace ran from the window's end.

## The rule

`GraceVerdict.of` is all of it. The short grace needs every ingest node of the site to vouch that it would have taken the batch. Otherwise any two members
decide, after the declared failover time or after `failover_grace`. Each wait starts by when the batch is due.

| Deleted | Why it could go |
| --- | --- |
| The members and forwarders that a source had lately used, and their renewal | Every node is asked |
| Heartbeats in a ring, 5 to 10 messages a second from each member | A node notices a cut by the requests that fail to come. It pings its peers only while a window waits for an overdue batch. |
| The message that a node has started, and the 150 ms for which its port stayed shut | A starting member answers no poll |
| Telling peers how long each request was held, and the three rules on when to believe that | The holder vetoes the short wait itself. The longer waits count only silence, which all members see through the copies. |
| Awaiting a source that had caught up with a site that was behind | It let backlogs hold windows |
| Two of four lists of time that doesn't count | A doubt starts the short waits again, which needs one number |

## Options

**Pushing each member's state, with no polls.** Every message would carry its sender's read-through time, and each member would work out all waits by itself. But holds and refusals belong to one source at one
member: a refusal at one member must void only that member's word. Pushing those costs a message for each slow request, just when the site is overloaded. Polls cost nothing until a source is overdue. Not built.

**How a node knows that it is cut off from its senders.**

| Option | Outcome |
| --- | --- |
| It has heard some request since the batch was due | Needed, and not enough. A cut that heals at 450 ms lets fresh requests in at once, while TCP's second retry of the owed one comes at 600. |
| No silence longer than its recent silences | A flapping link teaches it that cuts are usual |
| One request that was expected has not come | The dead probe itself is that one. At a small site, every second death would cost 10 s. |
| **Two have not come, in a silence of 180 ms** | Chosen. It takes a ring of 64 counters and no lookup of the source. |

The simulator then found a node whose only frequent sender was the stuck probe. So one missing request is enough in a silence of 400 ms, and a node doesn't vouch for a batch that was due so long before a silence ended.

Taking one missing request for a brief cut too made three tests' dead and slow probes cost up to 0.7 s more, since an unsteady probe then raises the alarm all the time. Instead, a node that has been quiet for 180 ms waits for TCP's second retry, 600 ms after the batch was due.
A connection's first packet is retried only after a second, so a probe that connects for each batch can still be late through a cut under 400 ms in which no other request was due at its node.

At first any such silence meant the long wait. We added the second tier after a window of 9 s on busy cores, which we put down to a stall of the load generator. That guess was wrong: an undeclared probe had died just as the
input ended, so no node heard anyone. The tier stayed, since a cut under 400 ms loses no request for good. It only puts the short wait off by 1.2 s.

**A source that keeps sending and never catches up.** We tried three simpler rules on paper, and each fails a test that we wanted to keep. A debt that holds reduce lets a slow clock pay its debt off at any busy site.
A grace for each window, counted from when the source enters it, drops a narrow uplink that is catching up slowly. Comparing lags two seconds apart takes a sound probe at a noisy site for a slow clock. So `IdleTime` keeps the old test
of gaining or being held back, and only that.

Beside a failed node, a probe that tries that node first with every batch has a steady lag, just as a slow clock has. [An earlier attempt](bugs/one-probe-keeps-site-late-beside-dead-node.md) at this rule waited for both for ever, and was undone.
Now a source that has once been near the present is waited for, up to `outage_grace`, if its failover time can explain its lag. One that never has gets 10 s. One that sends every few seconds gets `grace`, since a batch that is not due can't have been lost.

**Sources that finish as an outage begins.** Leaving finished sources out of the count would hold the last window of any run for 5 minutes if one probe died in its last quarter second: about one run in ten of an ordinary day's scenario. So they count only against sources that
they outlasted, and against a single one that fell silent in their last round.

## Wrong guesses

- **Backlogs.** We took it that returning sources stopped a site by being awaited while behind. With that mended, and their bodies behind the live ones in the queue, `backlog-returns` failed just as before. Six of eight stack samples were
  in `PageIndex.read`. A minute's backlog touches eight pages of the index, three were cached, and reading one of a busy trio takes 30 to 50 ms. So nearly every old batch read one. A page that takes late records now stays as an *outline*:
  half of each key, and the stretches that each source has covered. That answers "is it new, and does it overlap" in a twentieth of the memory. A larger cache would have passed this scenario and failed at three minutes.
- **The first outlines changed little,** and the scenario still fell 36 s behind. They left out the late batches that had just come, so each hedge read the page again, and pushed another out. We had tested them without hedges.
  In the virtual world, 4,800 old batches of 200 sources, each hedged, beside 400 live probes, took over 25 s of CPU. With the newest late batches kept in the outline they took 4.1 s, and with a cache of the old seals that receipts look into, 1.7 s.
- **A hold that is assumed of a peer** was first taken off on top of the member's own hold of a hedged copy, and never expired. Slow clocks then stayed awaited for good.
- **One member gives up first,** awaits the slow clock again at its next copy, and started its count again before the second member had polled it. The two took turns for ever.
- **An old bug showed** once timings moved. A member with a full disk heard of seals whose batches it lacked, and dropped the sources as left behind. Two such members then sealed 70 windows without them.
- **Another old one:** a first batch that was stored but got no receipt, and was then sent again after a restart, promised windows to a source that nobody awaited. Seed 500177 of `RandomFaultsTest` had shown the same in a draft, and was listed as untraced.
  Its trace has two members restart 16 s after that batch, and one of them give the receipt without awaiting the source. That is the case which `AwaitedSourcesTest` now has. The mend redraws the seed, and 3,600 other runs had no late source.
- **A cut ends when it heals.** A tester (a model) showed on real processes that a kept connection backs off for as long again, and takes later batches with it. A node now counts as cut off for that time too.
- **Hedging probes herd.** In small tests they all end up at two nodes, so the third hears nobody, and every wait is a long one. That is the rule's price, and `status` says so.

## What it costs

| Case | 0.4 | Now |
| --- | --- | --- |
| An undeclared probe dies while a node that it doesn't use has failed, or within 10 s after | 0.5 s | Up to 10 s |
| The same while some node hears no source, as when all probes use one node, or as all input ends | 0.5 s | 10 s |
| A declared probe dies while some node hears no source | 0.5 s | 0.5 s and its failover time |
| A probe that sends once a second dies | 0.5 s | Up to 1.25 s, and 1.65 s at a node with few senders |
| An undeclared slow clock starts beside a failed node | 0.5 s once | Its lag, for about 10 s |
| `busy-site-faults`, p99 under faults, one run each on different days | 1,290 ms | 1,252 ms |
| `naive-probes`, one run: late rows; worst window | | None; 3.1 s, which is a naive probe's own timeout |

The package did not shrink: it has 2,860 lines where it had 2,587. The guesses went, and the due times, the hearing of cuts and the naming of sources came. `Roster`, which keeps the members' awaited sets alike, is as it was.

## What remains

All but the second were [taken up later](saturated-closing.md).

- A probe that uses one node at a time, and meets a cut from the senders at three nodes in a row, is given up on after 10 s. Such a node can't stop its count, or one that nobody uses could never testify. One simulator seed
  in some thousands drew that, and the simulator now leaves 5 s between such cuts at a site.
- Outlines hold about five minutes of a busy trio. Backlogs that are spread over more than that at once read pages again, and then rest five times as long.
- **Overload is not mended.** In `scenarios/pause-at-peak.yaml`, a trio on two cores with blind probes did not hold 220,000 rows a second even before the pause: receipts took a second, and 190,000 were saved. It never made up the pause or the restart, and some
  probes that kept sending were given up on. That was one run, beside two others on the same machine. The first thing to look at is why: closing can't see a connection that waits to be accepted.
- `island` was 74 s behind when its warm-up ended, in a run whose host withheld a fifth of the CPU. Half as many requests went unanswered as got receipts. Its cause is the hedging loop of a cold start, before any fault or backlog.
