# Ranking first

## The problem

`worst_prefixes` sent every prefix's four aggregates from every region to one place, to report 20 rows. That was three quarters of all traffic between regions, and most of what
made narrow links fail.

## The rewrite

Rank on the ranking's own aggregates, send the winning keys to every region, and let a semi-join there pick those keys' partial states. It needed no new kind of stage or edge, since
a region stage could already read a global one. The engine only had to let a semi-join pass on aggregate states.

Leaving out the other columns is the smaller gain, because the key is much of a row. The larger is to leave out rows. `COUNT(*) - COUNT(x)` is the number of rows where `x` is null, and
under `HAVING lost > 0` a group with none can't win. So the ranking reads only the lost pings. The planner has no statistics, and takes nulls to be exceptions.

The winners must be exactly known, so the rewrite applies only if the order reaches every key before it needs another aggregate. Otherwise ties could make the list unbounded.

## Three plans

- **One pass:** as before.
- **Each region ranks:** every region gets all regions' counts, and finds the same winners itself. No more crossings than one pass.
- **One place ranks:** a global stage finds the winners and sends them out.

`experiments/rank-first` runs the shipped nodes in the virtual world: 15 sites in five regions, 10 to 150 ms apart, 400,000 rows a second over 120,000 skewed prefixes, all three queries, 20 windows at
five console sites. Each cell is the range over the seeds (three; two for the last case and for one pass on narrow links). Delays are the worst window's, and include no time for computing.

| Links and loss | Plan | Mbit/s between regions | `worst_prefixes`, ms | `anomalies`, ms |
| --- | --- | --- | --- | --- |
| Wide, 0.3% of pings lost | One pass | 6.8 | 200 to 204 | 156 to 165 |
| | Each region ranks | 2.0 to 2.1 | 292 to 294 | 156 to 164 |
| | One place ranks | 1.5 | 318 to 340 | 157 to 165 |
| 0.5 Mbit/s for each pair of regions | One pass | 5.4 to 5.6, offered | 27,499 to 31,008, and growing | 1,365 to 1,510 |
| | Each region ranks | 1.9 to 2.0 | 313 | 222 to 227 |
| | One place ranks | 1.5 | 346 to 386 | 179 to 196 |
| Wide, 33% of pings lost | One pass | 6.6 | 200 to 202 | 158 to 165 |
| | Each region ranks | 6.4 | 296 to 304 | 158 to 164 |
| | One place ranks | 2.3 | 321 to 345 | 159 to 165 |

## The choice

One place ranks. I expected ranking in each region to be free in delay, and built it first. It is not: one pass can put its global stage in the middle of the world, so that its two crossings add up to about one
long one, while region to region to console is two long ones. The saving against one place is 30 ms. And its bytes come back in a large outage, which is when links are likeliest to be narrow.

The price is 125 ms for `worst_prefixes` on wide links, and twice that where paths take 300 ms. The deadline is 2 s and `anomalies` is untouched, so at first we paid it everywhere.

First attempts to compare the plans on real processes gave nothing usable. Fifteen nodes shared four cores with other work, and two of six runs were 13 to 27 s late for every query, under either plan.

## Paying only where it saves much

On real processes the price was not so easy to wave away. In the checker's 15-site scenarios, at 100,000 rows a second, `worst_prefixes` had a p99 of 430 ms where one pass had 340,
and 620 against 445 with a dead detour. There one pass costs only 1.7 Mbit/s more. So we tried to have both.

**No plan with two rounds can.** A console near region A needs columns from region B, for winners that A's counts decide. That is two crossings, 2 × 255 ms under the cut below, wherever the ranking runs.

**Guessing the winners doesn't either.** `sending-ahead.py` counts the windows that would still need the second round if likely winners' columns went ahead. A p99 needs under 1%.

| Sent ahead | 100,000 rows/s: share of rows; windows that miss | 400,000 rows/s |
| --- | --- | --- |
| Each region's 512 busiest, and whatever lost a ping | 8%; 60% | 3%; 0.2% |
| Its 2,048 busiest | 31%; 23% | 10%; 0% |
| A perfect list of the 2,048 most popular, known to all regions | 25%; 7% | 9%; 0% |
| The same of 8,192 | 54%; 1.8% | 30%; 0% |

With little data two lost pings make a winner, and any prefix can have those. A region's "K busiest" also depends on how it is sliced, and twins must agree whichever slicing they read.

**So the choice is made by size, in each region and window.** A region with at most 12,000 groups, about 50 kB, sends them all and doesn't wait. A larger one waits for the winners.
One global stage merges whatever comes. A loser may then have only some of its rows, but with fewer nulls it loses all the more, so the top N is exact. That is why this is done only for
"most nulls first" with filters that only demand more, and why that stage is never sliced: which losers it sees varies, and only the best of all don't.
The limit is a budget of bytes, 0.4 Mbit/s a copy. We chose it knowing that the checker's small regions have about 8,000 groups and Lanternet's 18,000 or more.

It needed one new idea in the replicas: an *optional input*. The engine says, once the other inputs are in, whether this window needs it. If not, the run finishes and skips that input's frame.
The frame is the same bytes whether or not the input had come. The first version found the optional inputs by walking the running nodes, where a join doesn't list its right side,
and so `anomalies` stopped waiting for its routes. Every simulator seed failed at once, while the engine's own tests, which always give every input, passed.

The trial, with `-Drows`: Mbit/s between regions, then the median and worst delay of `worst_prefixes` in ms. Two figures are two seeds.

| | 100,000 rows/s | The same, three pairs of regions cut | 400,000 rows/s |
| --- | --- | --- | --- |
| One pass (`'off'`) | 3.1; 175, 184; 202, 200 | 5.3; 273, 276; 679, 703 | 6.8; worst 200 to 204 |
| One place ranks (`'always'`) | 1.4; 297, 310; 321, 339 | 3.1; 497, 500; 506, 522 | 1.5; 298; 321 |
| Each region ranks | 1.7; 264, 267; 293, 293 | 3.6; 494, 495; 497, 499 | 2.0; worst 292 to 294 |
| By size, each region ranks | 3.7; 197; 206 | 5.8; 264; 268 | 1.9; 319, 308; 322, 324 |
| **By size, one place ranks** (`'auto'`) | 3.2; 175, 188; 200, 213 | 5.6; 269; 713 | 1.3; 399, 346; 411, 354 |

The last won on bytes: full-size Lanternet was at 5.1 Mbit/s against a target of 5, and ranking in each region would have added to that. **It costs large inputs another 15 to 90 ms**, for the stage that merges.
That stage also saves bytes, since five regions no longer each send to every console site. Small inputs are back at one pass's bytes, so `'always'` stays for very narrow links.
They are also back at one pass's worst window just after a cut, about 700 ms, whose cause we did not look into.

On nine real nodes sharing two busy cores, the checker found no wrong window while the load crossed the limit both ways, and a node was then killed. At a small steady load the median `worst_prefixes` came 92 ms after
`anomalies`, and 84 ms after it with `'off'`. Two other such runs, one of `'auto'` and one of `'always'`, were seconds late for every query, with nodes standing still for want of CPU. The full scenarios were not run again for this entry.

## Not done

When the ranking needs most of the aggregates and none is bulky, as in the lab's generated queries, the rewrite would save under half of the bytes and is not made. A threshold algorithm, in which regions send their
own best first, would be sparse for any sum, but needs a third round.

## When the planner chooses it

A top N over groups that span regions, such as `worst_prefixes`, may be **ranked first**. The regions send only the aggregates that decide the ranking, learn the winners, and
send the other columns for those alone. That takes a further round trip between regions, and a fraction of the bytes. The planner chooses it when the order is settled by the
ranking's aggregates and the keys, and either the ranking counts only nulls (`lost`, with `HAVING lost > 0`) or it can do without a distinct count or a percentile.
Where the most nulls win, as there, a region with at most 12,000 groups in a second sends them all at once. So only large inputs pay for the round trip.
