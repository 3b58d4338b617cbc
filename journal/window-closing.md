# When a window closes

The rules on whose fault a silence is have since been replaced: see [Closing on evidence](closing-on-evidence.md).

## The problem

A site may give up on a source only for that source's own silence, after 500 ms. If the silence is Braid's fault it must wait, for up to
10 s or 5 minutes. Erring one way makes good rows late. Erring the other way holds every console up for 10 s because one probe died. No
member can see the cause directly.

## Choices

**The awaited set is derived, not stored.** The plan was for each seal to carry the next awaited set. That makes every window wait for the seal
before it, and costs over a kilobyte a window. Instead each batch is marked with whether its source was awaited, and a seal names only those given
up on. A starting member replays a few windows. Windows can then be decided side by side: in the virtual world, 10,000 empty windows after an outage
are sealed in about a second.

**Two strengths of trouble.** A stall under 0.6 s, or a slow receipt, only stops the clock that the graces run on. Anything worse gives the
sources concerned the failover grace. With one threshold, I estimated that on a busy machine about one stall in seven would coincide with a dying
probe and cost 10 s.

**No heartbeats,** at first. A member learns of a peer's failure from its own unanswered messages. An idle trio sends at most 14 messages a second in all.

**The site's clock is the median of three,** and each peer's clock is the highest recent reading, because a message can only be late. Otherwise a
member that wakes from a long pause reads old timestamps and refuses good batches as being in the future.

## What random faults found

The first version passed every hand-written case, and never sealed a wrong window under random faults. But it made a blameless source late in 11 of
the first 100 seeds. Each round below is a fix and a new sweep.

| Seeds that failed | Cause of the next ones | Fix |
| --- | --- | --- |
| 11 of 100 | Only members that send notice a cut. A poll asked a peer for its healthy time, not for what it knew. | The poll asks how much longer the peer would wait. A late answer that no stall explains counts as a cut. |
| 19 of 1,000 | Giving up while a peer's silence was still unexplained. A peer already deemed failed could not fail again. | Wait for the verdict. Excuse a failed peer's sources at the moment of giving up. |
| 5 of 1,500 | A member that sent nothing during a cut never knew of it. A pause wiped the silence measured before it. A repeated first batch did not make its source awaited. | Read the delay off the peers' timestamps. Subtract pauses instead of resetting. Repeats count. |
| 0 of 1,200 | | |

Two of those rounds also changed the test's network. It had dropped a request for good in any cut, however short, which no site can notice and
TCP doesn't do. It now retransmits after 200 and 600 ms and drops the request after that.

The whole-cluster simulator then found one more: an outage of a whole site that ends within the grace. Most sources are back, while a few still wait
for requests that were lost in it. So an outage is now noted as it happens, not only when the grace runs out.

It found two others. A stray resend to another member hid which one a source relied on. And a member "caught up" from a peer that had just started on an
empty disk, concluded that no source was sending, and closed five windows.

## A starved site blamed its sources

To keep a source with a slow clock from holding a site for five minutes, I gave up on any source that had not gained on its backlog for 10 s. On a machine
at five times its capacity, a site fell 50 s behind and then gave up on its 179 live sources. Their batches were queued in front of the nodes, where
no timer could see them, and so all were heard from and none gained. Now "most are back" means that most have caught up, and a saturated member counts
its time at a tenth.

That was not enough. In four runs of the outside checker, a few sources were given up on some seconds *after* a site had worked off a backlog: their new
connections sat in the accept queue for 3 s. Netty accepted 16 connections a pass, and it now accepts 1,024.

We also tried giving every source the failover grace for 10 s after any strain (commit `1d44751`). It passed in the virtual world and
failed the first real `probe-churn` run: it fired on a healthy site, where one dead probe then held three windows for 8 to 10 s, and 63%
were on time against 100% before. It was taken back. Time in the accept queue stayed invisible to ingest.

## A receipt that waits for its own successor

If one member closes a window early and another dies, a receipt needs the seal. The seal waits for the source to cover the window, and a source that sends
one batch at a time waits for the receipt. I first broke the circle by giving up on the source, which counted it as missing in windows for which it had
been promised nothing. Now the site just expects no more from it in that window.

## What the first release left

The run with no failures above did not inherit closed windows at a restart, only votes. That went against the fourth rule, and I put the rule back. The
price: one member can close a window on batches that it alone holds, or before it has heard of a brand-new source. If a second fault follows at once, a
blameless source's rows are late in that window. The receipt says so truthfully. Three such seeds led to three more guards: a member closes nothing just
after a pause, or while its only peer is hesitating, and a torn log keeps no close without its batches. The gap is narrower, but not gone.

A sweep of 3,000 fresh seeds then had no wrong window, lost batch or differing receipt, and 6 with a blameless late source. Two causes were plain. A member that
had merged from one peer long before the other missed sources, so it now compares again once it is ready. And a resent first batch was promised windows that
had closed since it was first stored.
That mended four of the six. Seeds 3674 and 4309 of `RandomFaultsTest` still failed, and we had not found out why.

## Starting again from evidence

The first release broke the promise in four ways, and held windows needlessly in a fifth. Each is now a test in `BlameTest` or
`FoundBugsTest`. Under a harsher `RandomFaultsTest` (brief cuts, back-to-back stalls, two crashes as a window closes) that
release fails 4 of 3,000 seeds.

| Failure | Cause | Rule now |
| --- | --- | --- |
| Seed 4309 | With both peers dead, a member closed a window on two batches that it alone held. Restarting members inherit a close. | A member only *judges* alone. It closes once a peer has judged too. |
| Seed 3674, starved nodes | Stalls too short to be failures stopped the grace's clock, but put a source with one request at a time 4 s behind. It had no excuse, and the clock ran out as it caught up. | Losing half of 2 s is a failure. Late timers count as lost time. |
| Brief cuts | Nobody happened to be sending, so nobody noticed. | Heartbeats while a trio has sources |
| One member after another fails a source | The failover grace ran from the first failure only. Found by reading: the first release passes our test of it, by another route. | Another member's failure begins it again. |
| `probe-churn` | Each 429 renewed the excuse of a probe whose clock was 2.7 s slow. The gateway also reported a wait of 100 ms as a refusal. | A steady lag is a slow clock. A wait only stops the clock. |

Any two members include one that stored a source's first batch, so the second judgement is sound where three guards had
been likely. A receipt's `open_from` now allows for what the peers have judged. The price is a message, and
[4 ms](ingest-agreement.md#a-quicker-seal).

Two kinds of excuse became one. An outage is no longer a state of each source: while half are behind, the site keeps renewing
their failover grace. Excuses run on plain time, so a member that is always slow holds a dead source's window for 10 s.
The grace's own clock would never have run out there if every receipt took over 100 ms.

### Heartbeats

A cut matters if it swallows a request and TCP's retransmission 200 ms later, since the next comes after the grace.

| Option | Cuts noticed | Messages a second from a member |
| --- | --- | --- |
| One every 100 ms (built first) | From 0.2 s, or 0.3 s if a request vanishes | 10, estimated at a tenth of a node's CPU |
| Only while a batch is overdue (not built) | From 0.2 s, but a vanished request only if the cut outlasts the source's next batch | About 0 |
| While one is overdue, and after a silent tick (chosen) | From 0.2 s, or 0.4 s if a request vanishes | At most 5 when none is overdue |

I expected a test of every length and phase of cut to fail on the first release. With retransmission it passes; only the
simulator's seeds and the test of vanishing requests showed the gap.

### What the sweeps found in the new rules

| Found by | Cause | Fix |
| --- | --- | --- |
| `MembershipTest` | Members fetched missing batches on hearing of a peer's close, which now waited for them. | They fetch on its judgement. |
| 1 of 3,500 seeds | A receipt promised windows to a source whose first batch had been stranded on a cut-off member. I blamed a mark that was never written. That was a bug too, but this seed's taker had dropped the source while skipping ahead. | A source is dropped only if a seal names it or can't be seen, and a resend updates its mark. |
| 3 of 6,000 seeds | Peers learned of a failure only after its source had moved on with a backlog. | A failure excuses all who used that member since they were last punctual. |
| A mixed trio | I had removed the 50 ms of waiting after a pause as needless. Without it a source that started during the pause loses those windows, truthfully. | It is back. |
| The simulator | A stray resend replaced the forwarding node that a member would ask after. | It asks all since the source was last punctual. |
| The simulator | After a power cut, lost requests came back one by one as their timeouts ran out. That steady lag passed for a slow clock. | Only the newest batch's age counts, and a source from before a restart gets 10 s. |
| Seed 204449 | A member that was behind marked a new source with its own old window, and forgot it at a restart. | It keeps the taker's mark if that is later. |

After the third fix, sweeps of 10,000, 6,000, 15,000, 15,000 and 10,000 fresh seeds on successive commits had two late sources: seed 204449,
and seed 301398 [below](#the-last-known-late-sources). None had a wrong window or a lost batch. The last 5,000, at `f2cc87d`, all passed.

The outside checker ran once for each scenario, on a busy machine, and all passed: `probe-churn` at `5f10fa3`, and `pause`, `disk-loss`,
`site-restart`, `site-isolated`, `naive-probes` and `chaos` at `1dbfe91`. The worst window of `probe-churn` took 1,094 ms, but that run had
no 429, so only `BlameTest` shows the cure of its earlier failure.

The judgement travels as an answer to no poll, which the first release ignores. With each start drawing the old or the new
classes at random, 1,500 seeds gave no wrong window or lost batch, and two late sources, near the old rate.

### Tests that had been loosened

`aSaturatedMemberDoesNotBlameItsSources` has lost its extra second. The starved trio's bound of twice the healthy bytes is back
for sources that don't hedge (0.98 times). Hedging ones cost 2.44 times, for five times the requests, so that test now bounds the bytes
for each distinct pair of batch and node. I first allowed no more than when healthy, measured 1.6% more, and allowed 10%.

## The last known late sources

Six runs were left in which a source that kept the rules was late. They had three causes. Each has a test that sweeps its timing,
and that failed before the fix. The five seeds pass with the fixes and the same faults, and so did 6,000 fresh seeds of `RandomFaultsTest`.

### A brief cut of a whole trio

Seed 6000372 of the simulator had seemed to be about a replaced member. That was a coincidence. Its region was cut from its clients for 482 ms,
3 ms after a window's end, as in seeds 2309060, 2313047 and 2314410. Most sources had just covered the window. One had not, and all three of its
tries waited for TCP's second retransmission, at 600 ms. The site gave up at 500 to 600.

We had called this a fault on the source's own path. But it is an outage of the site, and the site could see it: the other sources' next batches were held up too.
They were just not late enough for an outage, and were back by the end of the grace. Now, if half of the sources have had a gap of 100 ms more than
their batch's length since the window ended, the grace is doubled. A gap, not an age, so that a steady lag doesn't count. A false alarm costs a dead
source's window 500 ms, which is within the deadline.

### A lone source that goes back to a starting member

A starting node answers 503 as soon as it can answer at all. The trouble is the time in which it accepts connections and its loop is cold.
It can't report waiting requests then, because it hasn't read them. So it tells its peers that it has started, first of all, and they
give `failover_grace` to any source that had left it and falls silent between then and a second or two after it is ready. A probe that dies in those
seconds costs 10 s. Waiting for such sources all the time that a member is down would cost that for every probe that died meanwhile.

The message goes to the peers in the cluster file too, since an empty disk has no catalog. On three real nodes, with the starting one starved, that case had made
a probe late for 12 windows. We then froze a starting node for 1.7 s, from 0 to 800 ms after its port opened, on kept and empty disks. The probe was on time in
11 of 12 starts. The exception was frozen at 0 ms, before the message's one round trip. So the port now opens 150 ms after the start, and 6 of 6 such starts were on time.
At 79992af the probe was late in 8 of 8.

### A close that outlives its batch

Seed 301398: with one member dead, the other two judged a window. One lost power before it had synced the last batch. The third inherited the
other's close, and that one's disk was then lost. The batch had no receipt, and its resend met a closed window.

| Option | Outcome |
| --- | --- |
| Sync before judging | Safe, but [6 to 17 ms](ingest-agreement.md#what-the-seal-is-made-of) on every window of a busy machine |
| The same, only while a member is out (not built) | It would slow every single fault, to mend a triple one. |
| A restarted member judges every closed, unsealed window again, and counts what comes meanwhile | It passed every test of the real code. **The model found two seals:** the three may have sealed it without a vote, and forgotten. |
| The same, only with proof that a batch was lost (chosen) | No cost in time, and about 20 bytes in each vote on disk |

A close now records the size of its on-time set, and a starting member inherits that. If it holds fewer after merging, the set was never on three disks, so no
seal without a vote can exist. Any other seal is protected by its votes, and a larger union breaks no receipt. The model has the new step and checks the
proof, in 7.0 million states.

## Sources that had finished passed for an outage

On a starved machine, `probe-churn` fell 20 to 60 s behind. When its probes then sent their last batches, the sites that were behind stopped sealing, and
were still waiting a minute later. Stalls had excused every source, and one that has stopped is never current again. So half were "behind", which renewed the
dead probes' excuses for the whole `outage_grace`. In the virtual world 79992af holds such a window for 307 s. A source that has covered all up to its
last batch now counts as caught up.

## A promise from a member that had skipped ahead

Seed 421032, one in 8,500 fresh ones: a new source sent its first batch to a member that was cut off. At the heal that member skipped ahead, and dropped the
source because it could not see the seals in between. Its receipt still promised the next window. Now a first batch's receipt makes its source awaited, and
records the window that it promised. Then 9,000 fresh seeds passed.

## What remains

- A loss that no node can see: under 0.2 s, or on the source's own path. A lost SYN costs a second however brief the cut. A source that uses one
  node at a time can be late after a cut of the whole trio that ends before most others' next batches are 100 ms overdue.
- A lone source that catches up elsewhere, and goes back to a member that is still frozen or cut off, and waits there for longer than the grace.
- A lost batch goes unproved if the close's own record is damaged too, if another batch makes up the number, or if a later window closed whole. The resend is then late.
- On a busy machine a dead probe often gets `failover_grace`, and such waits add up: `probe-churn` then misses its deadlines by tens of seconds.
- The slow-clock rule is a heuristic. A brand-new source whose backlog drains at exactly real time, for reasons that no member
  sees, would be taken for one.
