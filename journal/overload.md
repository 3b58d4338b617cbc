# Overload: one scheduler, and nothing that multiplies

## The problem

On 51 one-core machines (`scenarios/slice.yaml`), the hot site went from 46% to 96% busy at unchanged load and stayed there. It held 1.65
million rows/s, and took 174 s to recover from 2 s without power. Four batches in five were forwarded, probes hedged after 150 ms and
forwarders after 50, and every hedge was parsed and copied to both peers again. The load gauge read 0.28 meanwhile, since it counted only
the loop's own thread.

## The storm in the simulator

A virtual machine can now be charged for each datagram, record, request and task, and its events queue. `RetryStormTest` has four trios, 600
probes that post anywhere and hedge blindly, and a stall of 2 s. The load is 2,400 batches a second. `experiments/retry-storm` takes the fixes out.

| | Busy before | Receipts a second after the stall | Longest wait 15 s later |
| --- | --- | --- | --- |
| Without the fixes | 62% | 0 to 1,300 | 15 s, and growing |
| With them | 52% | Up to 5,600, and back to normal after 3 s | 14 ms |

The patch removes three changes together, so their separate shares were not measured.

## What was changed

**A repeat sends only its label.** A member that already holds a batch asks its peers to confirm it without the bytes, and sends them only to one
that says it lacks them. Members also tell each other a checksum of each large JSON body, so a hedge at another member isn't parsed. We
considered SHA-256 for that, but it would add about a third to every parse, to save a few. Two CRCs give 64 bits for about 1%.

**Forwarders don't hedge.** All of them send a source's batches to the same member, where hedges meet. They move on only if a member answers nothing at all for
150 ms, which a busy one never does. The receipt names the source's own trio, so that forwarding ends.

**The oldest window goes first, and a request waits 2 s, not 1.** A waiting request costs nothing, and a refused one is uploaded again. We
thought of serving the newest first, so that most receipts would beat the hedge timer. On paper it gains nothing: a probe keeps a second's
batches in flight, so under overload most of them wait long enough to be hedged in either order. At first batches of closed windows went last. A probe
that had dropped out then couldn't catch up while the overload lasted, so now only those over 30 s behind do.

**While a whole trio starts, requests are held.** A 503 made each probe upload its backlog to every member once a second.

**One scheduler.** Two lanes of threads shared the core evenly with the loop. Now tasks start by priority, one for each core, and long ones step aside
when something more urgent is running. Background work is metered in CPU time, and gets what the machine has left below 85%. It always gets a quarter of the node's cores, if no query
needs them. With a floor of 0.15 of one core, exports on a machine that other programs had filled were so slow that further ones got 429. The higher floor
was not run against that case. Thread priorities were not used, since a starved thread holds up every safepoint, and on a shared machine other programs would starve it.

The first version left the loop out. On the slice it then got a third of the core, beside a worker and the network's tunnel, and members called each other silent
and answered 503. Now workers also step aside while the loop's timers are over 10 ms late.

**The load** is the fullest of three things: the processors that the node is allowed on, its cgroup's quota, and its loop. The JDK's own figure ignores affinity.

## The slice

Worst window of `anomalies` in ms at each step of 24 s, with probes coming and going. The engine and the placer also changed between the runs.
The machines' tunnels took 35 to 45% of each hot core, and their processors differ by up to a factor of two.

| Million rows/s | 2.0 | 2.5 | 3.1 | 3.9 | 4.8 | 6.0 | Saved at 6.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the loop went first | 1,224 | 1,204 | 1,224 | 2,679 | 1,785 | 19,839 | 5.6 to 5.9 |
| After | 836 | 992 | 982 | 954 | 2,071 | 6,191 | 6.0 |
| With the placer keeping off hot nodes | 846 | 1,065 | 1,150 | 1,459 | 1,331 | 11,439 | 6.0 |

The late windows below 6 million came when the placer split a stage, which replays 59 windows through the site stages. `worst_prefixes` is the slowest query, and had
late windows at 4.8 million in every run, and at 3.9 million in two. These runs checked order, receipts and exports. Only one window, from the run below, went to DuckDB.

At 3.4 million rows/s (`scenarios/slice-faults.yaml`), two runs. Nodes were killed, so they kept their page cache.

| | First run | Second, with requests held at a start and a quicker merge |
| --- | --- | --- |
| Worst window when one hot node is killed | 941 ms | 1,109 ms |
| The hot site is off for 2 s: worst window, and on time again after | 57 s; not within 58 s | 26 s; 61 s |
| 9.8 million rows/s for 15 s: saved meanwhile, and on time again after | 8.5 million; still behind from the restart | 9.1 million; 23 s |

The restart is the miss. In the second run, most members had merged after 11 s, but the slowest machine took 27 s, since it chased two that were
already taking the backlog. The [compilers](cold-start.md#a-restart-at-peak-load) and first touches of the heap then took a third of each JVM.

## One trio under overload

`scenarios/overload.yaml` and `overload-blind.yaml`: three nodes on two cores, JSON, 500,000 rows/s with a surge of 15 s. Each row is one run, on its own machine.
Capacity is taken as the best rate of saving in any phase of that run, 1.6 to 1.9 million. That flatters a run that was slow throughout.

| Offered, million rows/s | Probes | Saved during the surge | Of capacity | On time again after | Allowed: 1.25 × backlog ÷ spare + 5 s | Release 0.2 on that machine: saved; on time |
| --- | --- | --- | --- | --- | --- | --- |
| 3.5 | Ours | 1.89 | 100% | 15 s | 26 s | 1.55; after more than 20 s |
| 4.0 | Ours | 1.32 | 72% | 33 s | 35 s | |
| 6.9 | Ours | 1.46 | 92% | 78 s | 98 s | 1.31; not within 80 s |
| 3.5 | Blind | 1.62 | 96% | 31 s | 33 s | 0.75; not within 80 s |
| 4.0 | Blind | 1.75 | 100% | 38 s | 38 s | |
| 7.0 | Blind | 1.39 | 80% | 78 s | 85 s | 0.68; never, and 1,588 batches got no receipt |

Two more runs offered 2.0 million, just over the capacity. Our probes saved only 1.12 million during that surge and 1.75 after it, and the blind ones 1.65. We didn't find why
some surges start slowly. Larger bodies take another path, which has yet to be compiled, and that is our guess.

