# K8: nobody had seen a saturated site recover and export whole

**Found by** the audit of 0.3, whose runs ended with the site still behind.

**The run.** We took the outside checker's `busy-site` (1,000 probes at one site, which hedge after 50 ms), made it 110 s long, and confined that site's three nodes to one core for 30 s (aff7d516, seed 129429678).

| Seconds | Rows saved a second, of 128,000 offered | Worst window |
| --- | --- | --- |
| 2 to 29, on one core | 25,000 to 86,000 | 26.5 s |
| 34 to 45 | 243,000 to 302,000 | 9.8 s |
| 46 to 49 | 145,000 | 1.1 s |
| From 50 | 128,000 | 0.7 s |

So it was on time again about 15 s after it had its cores back. No window was wrong or missing, no row was wrongly late, and the export lacked no acknowledged batch. Statuses came late while it starved.
**The checker called the run invalid,** since its own generator fell 484 ms behind at one point. That blurs the delays, but not the export. We made only this one run.

**No code was changed,** since nothing kept the site behind once the load fitted. A site that stays short of CPU still stays behind, and [hedges make that worse](../hedging-storm.md).

## The checker's other runs

One run each, on a quiet machine of 32 cores. None had a wrong, missing or lost window. [`island` failed three times](slow-clocks-keep-a-site-behind.md), once of them on 0.3.

| Scenario | Commit | Seed | Result | Worst window of `anomalies` |
| --- | --- | --- | --- | --- |
| `everyday` | 62c8bfcb | 986906844 | Passed | 856 ms |
| `crowded` | 62c8bfcb | 139015937 | Passed | 1,428 ms |
| `crash` | aff7d516 | 699732093 | Passed | 1,744 ms |
| `pause` | aff7d516 | 49701720 | Passed; one query was 98.9% on time, counting the seconds in which several nodes freeze | 361 ms |
| `ocean-cut` | aff7d516 | 471402571 | Passed | 995 ms |
