# The outside checker's runs after 0.3

Each set ran on a fresh virtual machine with 32 cores and nothing else on it. The machine's host had other tenants. *Withheld* is the time for which
the machine's CPUs waited for the host's, in CPU-seconds. Every run is listed. Earlier ones are in [K8](bugs/known-k8-saturated-site.md) and [slow clocks](bugs/slow-clocks-keep-a-site-behind.md).

## Faults, on 6f9b2a5c

One run each. None had a wrong, missing, repeated or lost window or batch. The first four demand no timing while a site or two of its members are out.

| Scenario | Seed | Result | On time | Worst window, ms | Withheld |
| --- | --- | --- | --- | --- | --- |
| `disk-loss` | 668195006 | Passed | 87% | 8,038 | 649 |
| `site-isolated` | 417466783 | Passed | 46% | 29,989 | 9 |
| `chaos` | 376355503 | Passed | 20% | 16,683 | 23 |
| `dead-mate` | 653054413 | Passed | 95% | 4,951 | 13 |
| `busy-site-faults` | 167558507 | Passed | 100% | 1,261 | 13 |
| `crowded` | 741135217 | **Failed** R7 and T1 | 29% | 23,855 | 131 |

## Is the new code slower than 0.3?

`crowded` had passed before, and `island` had failed three times. So we ran each on 0.3 and on 6f9b2a5c in turn, on one machine, in this order.

| `island`, seed 62007741 | Broken | On time | Median delay, s | Nodes' cores | Withheld |
| --- | --- | --- | --- | --- | --- |
| 0.3 | R7, S3, T1 | 0% | 20.9 | 14.4 | 464 |
| New | R6, R7, T1 | 8% | 12.2 | 15.1 | 44 |
| 0.3 | R6, R7, S3 | 32% | 7.9 | 14.0 | 17 |
| New | R6, R7, T1 | 0% | 13.9 | 15.2 | 55 |
| 0.3 | R6, R7, S3, T1 | 12% | 14.0 | 14.4 | 87 |
| New | R6, R7, T1 | 22% | 12.7 | 15.0 | 16 |

| `crowded`, seed 741135217 | Broken | On time | Median delay, s | Nodes' cores | Withheld |
| --- | --- | --- | --- | --- | --- |
| 0.3 | R6, R7, S3, T1 | 88% | 0.7 | 9.1 | 598 |
| New | Invalid (V1); R4, R7, S1, S5, T1, V2 | 0% | 103 | 10.5 | 2,150 |
| 0.3 | R7, T1 | 0% | 80 | 10.9 | 1,614 |
| New | R7, T1 | 0% | 77 | 11.5 | 1,131 |
| 0.3 | R7, T1 | 0% | 47 | 12.3 | 422 |
| New | Invalid (V1); R7, T1 | 0% | 45 | 12.5 | 316 |

Both scenarios fill the machine, and then both versions fall behind. In `crowded` the delay follows the CPU that the host withheld in the measured part, whichever
version runs. The new code takes about 5% more CPU in `island`. It made no row wrongly late (S3), which 0.3 did in four of its six runs. 0.3 met T1 once, and the new code never.
These runs don't show whether `crowded` still passes when the host is quiet.

## The run that said `lost=58567`

The second `crowded` run ended with its windows over 100 s behind, and the checker counted 58,567 acknowledged batches as missing from the exports. We had not kept its report.
The checker counts a batch as lost if its export still answers 503 when the scenario's `drain_s` is over, so we suspected a site that was merely still behind.

We starved a smaller cluster to see: 9 nodes and the checker on three cores, with 600 probes that send 60,000 rows a second, every 100 ms, for 40 s (21f5a323, seed 741135217).

| `drain_s` | Broken | Lost |
| --- | --- | --- |
| 5 | R4, R7, S1, S5, V2 | 14,857. The three examples that we read say 503, "the range has windows that are not sealed yet". |
| 400 | R7 | 0. Every window came, 75 s late at worst, and was right. |

So a site that is behind gives the same signs, and has lost nothing once it catches up. That is the likely cause of the large run's count, but no proof.

## `crowded`: 1080a6fc against 0.4

Six runs in turn on a 32-core machine that ran nothing else, with fresh seeds. None had a wrong, missing or repeated window, or a lost batch.

| Code | Seed | Cores | On time | p99, ms | Receipts' p99, ms | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- | --- |
| 38dce010 | 513411069 | 11.14 | 76% | 9,647 | 297 | 63.7 |
| 1080a6fc | 997676484 | 7.60 | 100% | 824 | 55 | 9.2 |
| 38dce010 | 589603725 | 10.14 | 100% | 826 | 75 | 3.5 |
| 1080a6fc | 109813969 | 7.48 | 100% | 763 | 50 | 8.7 |
| 38dce010 | 162343187 | 10.18 | 100% | 828 | 74 | 2.2 |
| 1080a6fc | 874085969 | 7.47 | 100% | 766 | 54 | 3.0 |

The new code takes 73% of the CPU, against a target of 40%, and its receipts miss their 40 ms. 0.4's one failure came with the longest wait for the host, so it says nothing for the new code.

[Later, shorter runs](whole-nodes.md#at-full-size) gave 55% in `crowded` and 44% in `everyday`.
