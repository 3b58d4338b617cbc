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

The price is 125 ms for `worst_prefixes` on wide links, and twice that where paths take 300 ms. The deadline is 2 s and `anomalies` is untouched, so we pay it everywhere and don't let the planner guess the network.

First attempts to compare the plans on real processes gave nothing usable. Fifteen nodes shared four cores with other work, and two of six runs were 13 to 27 s late for every query, under either plan.

## Not done

When the ranking needs most of the aggregates and none is bulky, as in the lab's generated queries, the rewrite would save under half of the bytes and is not made. A threshold algorithm, in which regions send their
own best first, would be sparse for any sum, but needs a third round.
