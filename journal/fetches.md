# A rate for tables and snapshots

Live bulk is paced by what waits, which suits one second's frames. [A table flooded the link](bugs/table-fetch-delays-protected-query.md) that way.

The figures are from `FetchTest` in virtual time: 16 MB beside 0.2 Mbit/s of live frames, over 1.5 Mbit/s, with queues of 60, 250 and 1,000 ms.

| Option | Worst live frame, ms | Verdict |
| --- | --- | --- |
| Paced as bulk, behind live frames | 69,902; 3,088; 6,741 | Order at the sender doesn't help in the link's queue. |
| As catch-up | Not built | On a link that has queued once in five minutes, trains grow by a packet a second. Consoles may be waiting for a table. |
| Its own rate, whose gain grows after each calm round trip | 2,069; 2,372; 2,321 | It overshot every two seconds. Live bursts then spread over the whole second, and left it no time. |
| Small steps near the limit, and live frames may take its turns | 913; 1,548; 2,330 | What is left is the first overshoot. |
| The same, but as bulk until the link shows a limit | 1,014; 1,548; 2,185 | A second quicker on a wide link. But it needs a switch between two rates, and took over 30 s, for 22, at 10 Mbit/s. |
| The same, starting at 256 kB/s | 801; 1,548; 4,189 | |
| **From 48 kB/s, by 70% a round trip, and less as a queue shows** | 953; 430; 791 | Chosen. The fetch takes about 138 s, where the link's room allows about 105. |

We guessed that a target of 50 ms, above what live bursts aim at, would do better. It gave 4.5 s behind the deep queue, so the target is 30.

The constants were tuned on these cases. Behind a queue of 20 ms, which overflows unseen, the worst frame took 1.6 s. At 0.8 Mbit/s a fetch uses only about half of the room.

## Jitter

As first built, the rate took jitter for a queue, and stayed at its floor on a wide link. The figures are seconds for 8 MB:

| Jitter of up to | 50 ms | 100 ms | 200 ms | 50 ms, and 2% loss | Worst live frame at 1.5 Mbit/s with no jitter, ms |
| --- | --- | --- | --- | --- | --- |
| Paced as bulk | 0.8 | 2.2 | 13 | 10 | 69,902 |
| As first built | 127 | Over 600 | Over 600 | 161 | 953 |
| Discount the median change between answers | 2.3 | 3.3 | 4.4 | 3.4 | 3,687 |
| Discount only changes that reverse | 2.3 | 3.0 | 4.4 | 3.0 | 5,132 |
| **The same, measured only while the fetch runs** | 6.6 | 6.6 | 9.2 | 24 | 1,380 |

Live bursts mix small and large packets, whose times on a narrow link look like jitter. A fetch's own steady stream doesn't. At 0.6 Mbit/s it still can: there one live frame took 2.6 s.

## A second try at jitter

One seed on a short path had flattered that choice. These are the worst of ten seeds, or of six in the last two rows. The fetch is 3.6 MB from 100 ms away, which takes 2.4 s with no jitter.

| Option | Seconds with 35 ms of jitter | 50 ms | 100 ms | Worst live frame at 1.5 Mbit/s, ms | At 0.8 | At 0.6, behind a queue of 1 s |
| --- | --- | --- | --- | --- | --- | --- |
| **As it is** | 46 | 15 | 9 | 1,490 | 1,450 | 5,516 |
| Weigh the first samples more | 37 | 14 | 14 | 1,490 | 1,876 | 5,122 |
| Grow quickly again once jitter explains the last backoff | 18 | 15 | 17 | 3,257 | 1,789 | 5,401 |
| Both | 10 | 14 | 15 | 1,490 | 1,903 | 5,137 |
| Both, with still more weight | 15 | 14 | 13 | 3,687 | 1,824 | 6,084 |
| Discount twice the mean delay from before the fetch | 4 | 14 | Over 100 | 10,672 | 10,031 | 11,261 |
| The same with both, and only while delays reverse | 6 | 14 | Over 100 | 4,281 | 1,937 | 11,232 |

None helps at 50 ms, and each costs live frames something. Packets keep their order, so a dense stream always meets nearly the whole jitter, as it would a standing queue. We changed nothing. `FetchTest` has both faults, expected to fail.
