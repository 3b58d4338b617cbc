# What the contract costs probes that declare no span

[Closing by contract](closing-by-contract.md) lets a source take a whole second between batches unless it has declared less. On paper a dead probe that declares only 500 ms then holds a window for up to 1.75 s, where it was 1 s. The outside checker's probes are of that kind, so we measured it.

## Method

583111f9 and bbbe6903 took turns on a quiet machine with 32 cores, three times each, with seed 80801. The scenario was the checker's `everyday` at full size, with 180 nodes and 4,000 probes, but shortened: 40 s of warm-up and 50 measured, the usual rate of deaths, one ocean cut and one crash.

| Commit | The host withheld, s | `anomalies`: median, p99, worst | `worst_prefixes`: p99, worst | Cores | Largest node, MiB |
| --- | --- | --- | --- | --- | --- |
| 583111f9 | 190 | 1,102, 1,340, 1,470 | 1,615, 1,756 | 8.7 | 442 |
| bbbe6903 | 7 | 1,120, 1,697, 1,715 | 1,943, 1,971 | 8.2 | 546 |
| 583111f9 | 10 | 1,105, 1,278, 1,289 | 1,495, 1,526 | 7.9 | 437 |
| bbbe6903 | 3 | 1,108, 1,690, 1,704 | 1,940, 1,954 | 7.7 | 458 |
| 583111f9 | 17 | 1,099, 1,273, 1,299 | 1,487, 1,503 | 7.8 | 445 |
| bbbe6903 | 3 | 1,123, 1,700, 1,722 | 1,963, 1,993 | 8.4 | 457 |

Every run was wholly on time, with nothing wrong, missing or lost.

## What it shows

**The p99 is 420 ms worse, and the slowest query is left 7 to 46 ms of its 2 s.** The same seven windows of 50 took over 1,830 ms in each run. The one starved run lost about 250 ms, which would now make windows late.

The checker's batches end on a grid of 250 ms, so its deaths hold a window for 1.5 s at most. A probe off that grid reaches 1.75 s, and that query would then take about 2.2 s. That is arithmetic, and was not run.

The commits differ by more than closing, and the larger nodes are not traced. The fix stays, since the old guess lost sound probes' rows. A probe that declares its span pays nothing.

## No shorter lease keeps the promise

0.7 and today's manual promise the same: one failed node or link makes no source late that keeps its word. That word has three allowances, and nothing forbids using them at once.

| The source may | Time |
| --- | --- |
| End its next batch a second after the last | 1,000 ms |
| Have a clock that is slow by half a `grace` | 250 ms |
| Offer that batch to a node that it can't reach, and only then to a second | 500 ms, as declared |

0.7 also said that such a source's death holds a window for 1 s. It could not keep both, and [broke the first](bugs/probe-that-slows-to-once-a-second-is-late.md). Here are the two histories. In both, a probe has sent four times a second by a right clock, and its last batch ended 5 ms before the window.

1. Its machine then loses power.
2. It slows to once a second, its clock is set back by 245 ms, and its path to one node fails. The batch with the window's last rows reaches another node 1,740 ms after the window's end.

Until then every node has had the same bytes at the same times. The second must not be sealed sooner, so the first can't be. `ClosingContractTest.aDeathHoldsAWindowOnlyAsLongAsASoundSourceMayTake` plays both, and both are sealed between 1,740 and 1,790 ms.

The model had drawn neither slow clocks nor single paths that fail, so it would have passed a shorter lease. `DrawnContractsTest` now draws sources that slow down just as their path fails. We then built [three shorter leases](../experiments/shorter-leases):

| Lease | Longest wait, ms | Seeds of 100 with late rows | The two histories |
| --- | --- | --- | --- |
| Today's | 1,750 | 0 | Passes |
| The larger of span and `grace`, not their sum | 1,500 | 3 | Late |
| The clock is as slow as the last batch showed, and 100 ms | 1,600 | 0, since the model's clocks don't step | Late |
| A source that has been quick may slow down or fail over, but not both, while the trio is sound | 1,250 | 3 | Late |

We had expected the second to be free. But the half `grace` is not spare: a probe that always sends once a second needs it, by its clock alone.
The last would give the checker's probes 0.7's delay exactly. It is also the old guess again, with a rarer trigger, and a path from one probe to one node fails unseen by any member.

So the time can only come from a stronger word, which is what `Braid-Span-Ms` is.

## A closed connection

A process that is killed on a live machine has its connections closed, so that might end its lease. We [compared](../experiments/shorter-leases/closed-connection.py) what a server sees of a killed sender and of one that closes its connection and goes on. It is the same orderly end, in the same TCP state.

The word doesn't forbid closing. Proxies do it after so many requests, and pools when a connection has idled, which is just when a probe slows down. So add a close to both histories above, and they are still alike. We built no rule on it.
It would also have gained little. In `everyday`, two thirds of the silences are probes that come back, and a power loss closes nothing.

## What follows the wait

After the seal, `anomalies` needs about 190 ms and `worst_prefixes` 440. Both have [done their work](early-work.md) by then, and only digests travel. But `worst_prefixes` is [ranked first](rank-first.md), so its digests go from the regions to the ranking, back to the regions, to the merge, and on to the consoles: four legs of about 100 ms.

They need only two. A region could tell the merge "this is my frame, if the winners are those that I assumed" as soon as its own sites are sealed, and the merge could check that against the ranking's digest. That would leave about 240 ms, so the longest wait would end just at the deadline.
It was not built. Such a word lets a window out past the region's hold and pledge, on which [leaving out a site](suspension.md) rests, so it needs that proof again. Until then `rank_first = 'off'` takes the two legs, for four times the bytes.

The exception in the guarantees therefore stays.
