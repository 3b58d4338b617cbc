# Delay through a single fault

`anomalies` in the outside checker, on an idle machine with 32 cores, one run each. The floor is 146 ms, and the targets are 296 and
496. The later commit has other work too, on the seal, the overlay and the JVM's warm-up, so the gain is not only from what follows.

| p99 and worst under the fault, ms | 1efb5bc | ee017b1 |
| --- | --- | --- |
| `crash` | 277, 327 | 205, 214 |
| `pause` | 265, 272 | 220, 249 |
| `lagging-replica` | 241, 267 | 211, 237 |

The first release's figures for the same code were 612, 386 and 559, on a machine that was busy with other work. Most of that miss
was the machine.

We had six suspects. One showed in the timeline of `crash`: for the 7 s that one console node was down, its site's windows took
293 to 308 ms, against 235 around them. It had run the site's only final replica, so results crossed a second ocean. A neighbouring
site now has one too, and consoles race the nearest two. A waking replica did take its backlog as live traffic until its twin had
answered. It now starts in the catch-up lane. In our own run of the old code that waking had cost little, though: 282 ms against 240.
A site stage on two of three nodes and a cold replacement left no mark on any timeline.

`lagging-replica` goes on to a phase that is only reported, with five nodes paused and caps of twice the usual traffic. There
ee017b1 was much worse, 3.4 s against 0.6 s. The overlay had a known collapse under tight caps at that commit, since mended, and we
did not separate the two.
