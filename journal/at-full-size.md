# At full size

This follows [where the time goes](where-the-time-goes.md), whose runs at the peak were 26 to 96% on time, and were all spoiled by a lab that lagged.

## The questions

1. Do 390 one-core machines, taken as they come, keep every query on time at 20 million rows a second, through one fault at a time? If not, which machines set the time, and what are they doing?
2. With 155 sites, how long is the worst window when one site, the placer's site or three sites are lost?
3. Why does the lab lag, and on what does a busy node spend its core?

One machine can't answer the first: the nodes need 70 cores and the load 30 more, and the tail comes from machines that differ. The second's replay and decision did not show with a region of six trios.
The third needs real machines too, since packets and withheld time are half of their cost, but a twelfth of the size will do. So that comes first: 30 nodes with the same load each, and 12 machines for probes and consoles.

## The rehearsal

`half-at-peak.yaml` cut to 10 sites, 1,600 probes and 400 consoles, at 6f4f881b, once. Every window was on time through a cut with two capped detours, a power loss and a member held to 4 Mbit/s. 50 answers from inside the cut equalled DuckDB's.
These hosts withheld only 0 to 5%, so it had none of the large runs' weak machines.

| % of a core, with no fault | Workers | Loop | Kernel's network and the tunnel | Disk | JVM | Withheld | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A member of a trio with 390,000 rows a second, with consoles and region stages | 8 | 9 | 15 | 2 | 3 | 6 | 48 |
| One of 200,000, with the region stage of `anomalies` | 12 | 8 | 10 | 2 | 4 | 5 | 54 |
| Its mate, with fewer stages | 4 | 4 | 6 | 1 | 2 | 3 | 76 |

The rest is the kernel's other work and our own sampling. **Moving a trio's batches costs more than querying them:** the first node got 1.7 MB a second from probes, and sent 3.3 to its mates and got as much back.
The JVM's own profile was flat. The scan was 26% of it, HTTP 12%, and writing the log 7%. So we looked for no hot spot.

The power loss was the worst phase, with a window of 1.3 s. The placer gave the dead node's replicas to a survivor of the same trio, which was then full for 20 s. The probes swung between the two survivors: one took 984 batches a second, then 10, then 989.

**We were wrong about the lab.** We took its lag for the generator's own cost, or its collections. With 200 probes on two cores it takes 0.11 to 0.17 of a core, the tunnel included, and its longest pause was 46 ms.
Three sets of JVM options did alike. The one lag over 50 ms, of 162, came in a second in which the host withheld over half of that machine. So the generator is unchanged.
The large runs give it a fixed heap that is touched in advance, and a high priority. Beside it, a real-time thread on each core notes how long the machine itself stood still.
