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

## What to try

A lease adds the span, the grace and the failover time. The grace allows for the path and the clock, which an undeclared source's spare part of a second may cover too. Taking the larger of those two would need the model's word that a probe which slows to once a second, with a slow clock and a failover, is still on time.
