# The checker on a quiet machine, for release 0.3

The development machine was too busy to judge timings, so these runs were made on another with 32 AMD EPYC cores and nothing else to do. Each line is the summary that the outside checker printed.

## 1. Commit 2147021, one run each, fresh seeds, whole machine (`check SCENARIO`)
2147021 is older than the fix to bin/training.yaml (6ad6fdd) and the closing changes 04a8e8d and eccb278.

    scenario=everyday seed=599596054 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=639 p99_ms=1236 max_ms=1338 pairs=29400 fault_p99_ms=1265 fault_max_ms=1338 worst_console_p99_ms=1305 all_on_time_pct=100.0 ack_p99_ms=96 floor_ms=149 cpu_cores=11.2 rss_mb_max=426 wan_mbit=6.45 rows_per_s=395465 lag_ms=171
    scenario=rush seed=235369035 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=91.0 p50_ms=192 p99_ms=5085 max_ms=5183 pairs=2500 fault_p99_ms=na fault_max_ms=na worst_console_p99_ms=5085 all_on_time_pct=91.0 ack_p99_ms=1408 floor_ms=150 cpu_cores=3.06 rss_mb_max=727 wan_mbit=1.23 rows_per_s=245498 lag_ms=12
    scenario=crowded seed=378327069 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=632 p99_ms=805 max_ms=839 pairs=4800 fault_p99_ms=805 fault_max_ms=839 worst_console_p99_ms=827 all_on_time_pct=100.0 ack_p99_ms=45 floor_ms=146 cpu_cores=10.07 rss_mb_max=711 wan_mbit=3.54 rows_per_s=396923 lag_ms=68
    scenario=lanternet seed=917331839 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=294 p99_ms=483 max_ms=507 pairs=11760 fault_p99_ms=483 fault_max_ms=507 worst_console_p99_ms=507 all_on_time_pct=100.0 ack_p99_ms=108 floor_ms=149 cpu_cores=8.92 rss_mb_max=285 wan_mbit=5.1 rows_per_s=400000 lag_ms=174

dead-mate was NOT run.

| Scenario | p99/max ms: anomalies | region_health | worst_prefixes | Slowest seconds (ms) | Target |
| --- | --- | --- | --- | --- | --- |
| everyday | 1236/1338 | 1214/1334 | 1405/1436 | 60 (1436), 61 (1425), 95 (1396) | met |
| rush | 5085/5183 | 4985/5322 | 5080/5436 | 55 (5436), 56 (5130), falling to 63 (2447); no other over 2 s | MISSED: worst window 5 s |
| crowded | 805/839 | 769/828 | 937/973 | 21 (973), 6 (949) | met |
| lanternet | 483/507 | 469/496 | 637/666 | 59 (666), 12 (537) | passes |

Neither the stall near second 144 of everyday nor the lost batches of rush came back (one run each, which does not explain them).
The only warning near the slowest windows was Netty's MacAddressUtil at a node's restart.

## 2. c73b1ab against 46a6e05, alternately, the same fresh seed for each pair
`healthy` on cores 0-15 and `busy-site-faults` on 16-31, side by side (`taskset -c ... check SCENARIO --seed N`).

    c73b1ab scenario=healthy seed=582751167 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=194 p99_ms=261 max_ms=272 pairs=2880 fault_p99_ms=261 fault_max_ms=272 worst_console_p99_ms=272 all_on_time_pct=100.0 ack_p99_ms=32 floor_ms=146 cpu_cores=1.92 rss_mb_max=268 wan_mbit=3.95 rows_per_s=100000 lag_ms=45
    46a6e05 scenario=healthy seed=582751167 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=195 p99_ms=260 max_ms=285 pairs=2880 fault_p99_ms=260 fault_max_ms=285 worst_console_p99_ms=285 all_on_time_pct=100.0 ack_p99_ms=38 floor_ms=146 cpu_cores=2.36 rss_mb_max=282 wan_mbit=2.86 rows_per_s=100000 lag_ms=55
    c73b1ab scenario=healthy seed=767228499 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=199 p99_ms=252 max_ms=286 pairs=2880 fault_p99_ms=252 fault_max_ms=286 worst_console_p99_ms=286 all_on_time_pct=100.0 ack_p99_ms=36 floor_ms=146 cpu_cores=2.04 rss_mb_max=272 wan_mbit=4.03 rows_per_s=100000 lag_ms=39
    46a6e05 scenario=healthy seed=767228499 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=197 p99_ms=254 max_ms=285 pairs=2880 fault_p99_ms=254 fault_max_ms=285 worst_console_p99_ms=285 all_on_time_pct=100.0 ack_p99_ms=41 floor_ms=146 cpu_cores=2.47 rss_mb_max=284 wan_mbit=2.85 rows_per_s=100000 lag_ms=48
    c73b1ab scenario=healthy seed=146562878 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=197 p99_ms=235 max_ms=275 pairs=2880 fault_p99_ms=235 fault_max_ms=275 worst_console_p99_ms=275 all_on_time_pct=100.0 ack_p99_ms=34 floor_ms=146 cpu_cores=1.94 rss_mb_max=272 wan_mbit=3.87 rows_per_s=100000 lag_ms=45
    46a6e05 scenario=healthy seed=146562878 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=200 p99_ms=248 max_ms=270 pairs=2880 fault_p99_ms=248 fault_max_ms=270 worst_console_p99_ms=270 all_on_time_pct=100.0 ack_p99_ms=39 floor_ms=146 cpu_cores=2.35 rss_mb_max=280 wan_mbit=2.89 rows_per_s=100000 lag_ms=42
    c73b1ab scenario=busy-site-faults seed=582751167 result=fail broken=T1 wrong=0 missing=0 repeated=0 lost=0 on_time_pct=52.22 p50_ms=790 p99_ms=32248 max_ms=32293 pairs=2250 fault_p99_ms=32249 fault_max_ms=32293 worst_console_p99_ms=32293 all_on_time_pct=52.22 ack_p99_ms=95 floor_ms=150 cpu_cores=2.67 rss_mb_max=745 wan_mbit=2.38 rows_per_s=128770 lag_ms=44
    46a6e05 scenario=busy-site-faults seed=582751167 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=254 p99_ms=1734 max_ms=1813 pairs=2250 fault_p99_ms=1734 fault_max_ms=1813 worst_console_p99_ms=1813 all_on_time_pct=100.0 ack_p99_ms=100 floor_ms=150 cpu_cores=2.87 rss_mb_max=660 wan_mbit=1.34 rows_per_s=128770 lag_ms=29
    c73b1ab scenario=busy-site-faults seed=767228499 result=fail broken=T1 wrong=0 missing=0 repeated=0 lost=0 on_time_pct=52.22 p50_ms=1191 p99_ms=29676 max_ms=29794 pairs=2250 fault_p99_ms=29677 fault_max_ms=29794 worst_console_p99_ms=29794 all_on_time_pct=52.22 ack_p99_ms=99 floor_ms=150 cpu_cores=2.92 rss_mb_max=689 wan_mbit=2.42 rows_per_s=128814 lag_ms=11
    46a6e05 scenario=busy-site-faults seed=767228499 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=247 p99_ms=1249 max_ms=1286 pairs=2250 fault_p99_ms=1250 fault_max_ms=1286 worst_console_p99_ms=1286 all_on_time_pct=100.0 ack_p99_ms=59 floor_ms=150 cpu_cores=2.97 rss_mb_max=684 wan_mbit=1.3 rows_per_s=128814 lag_ms=36
    c73b1ab scenario=busy-site-faults seed=146562878 result=fail broken=T1 wrong=0 missing=0 repeated=0 lost=0 on_time_pct=92.22 p50_ms=213 p99_ms=8014 max_ms=8084 pairs=2250 fault_p99_ms=8014 fault_max_ms=8084 worst_console_p99_ms=8084 all_on_time_pct=92.22 ack_p99_ms=64 floor_ms=150 cpu_cores=2.64 rss_mb_max=709 wan_mbit=2.1 rows_per_s=128685 lag_ms=30
    46a6e05 scenario=busy-site-faults seed=146562878 result=pass broken=none wrong=0 missing=0 repeated=0 lost=0 on_time_pct=100.0 p50_ms=202 p99_ms=1253 max_ms=1324 pairs=2250 fault_p99_ms=1263 fault_max_ms=1324 worst_console_p99_ms=1324 all_on_time_pct=100.0 ack_p99_ms=60 floor_ms=150 cpu_cores=2.81 rss_mb_max=689 wan_mbit=1.57 rows_per_s=128685 lag_ms=20

Seeds in the order above:
- busy-site-faults, worst window of any query: c73b1ab 32308, 29794, 8105 ms; 46a6e05 1932, 1400, 1427 ms.
  The p99 target of 1.3 s is MISSED on seed 582751167 (1734), by one window: second 45, just before fra-2's pause ends at 46.7 (cores 24% busy; the only warning is fra-2's "stood still for 12000 ms"). The next slowest is 1395 ms.
- healthy, p99 of the `worst_prefixes`: c73b1ab 349, 334, 331 ms; 46a6e05 444, 428, 418 ms: about 90 ms SLOWER. The summary line shows only anomalies, which is unchanged.
- healthy: CPU +22% (median 1.94 to 2.36 cores), ack p99 34 to 39 ms, traffic -28%. Both commits MISS floor + 70 = 216 ms here.
- Not run, for lack of time: dead-mate, and the comparison with 541ce9c.

## 3. The scenarios that had failed on starved cores, at 46a6e05

Two at a time, on 16 cores each, once. The first has the seed that had failed in [the audit](audit-0.3.md), where it ran at a third of the size on five shared cores. Passing here doesn't undo those failures: it shows that they come with a lack of CPU.

| Scenario | Seed | Verdict | p99, ms | Worst window of `anomalies`, ms |
| --- | --- | --- | --- | --- |
| `lagging-replica` | 657516416 | Pass | 406; 243 in the fault's windows | 918 |
| `dead-mate` | 504575416 | Pass | 4,223 | 4,706 |
| `disk-loss` | 325468660 | Pass | 268 | 300 |
| `chaos` | Not recorded | None: our time limit ended it while it was reading the exports back | | |
