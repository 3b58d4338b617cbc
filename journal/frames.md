# Frames, and the stages after the sites

## The problem

With two trios, 1.2 million rows a second and 50 queries, a profile of 0.6 put the later stages at 608 ns a row, and a stage decoding its own frame to divide it at 265 more.
The targets were 350, 0, and half of the bytes between regions. A hand-fused prototype had frames 2.5 times smaller than Braid's, which made that look easy.

All figures are from a busy shared machine. [The benchmarks](../benchmarks/frames/README.md) say how they were taken.

## What it gave

One copy of each stage on one thread, three runs of each build side by side. Every last frame had the same bytes under both.

| ns a row | 0.6 | Now | kB from sites | kB from regions |
| --- | --- | --- | --- | --- |
| The lab's 50; 2 sites; unsliced | 160, 146, 144 | 84, 91, 69 | 5,727 to 4,225 | 1,381 to 800 |
| The same in 2 slices | 205, 234, 212 | 103, 89, 103 | 5,885 to 4,356 | 1,409 to 823 |
| 24 sites in 3 regions, other data, 2 slices | 251, 258, 264 | 182, 167, 181 | 9,812 to 7,412 | 2,044 to 1,198 |
| 50 queries drawn at random; 12 sites; two runs | 722, 751 | 722, 562 | 6,281 to 5,674 | 1,747 to 1,564 |

| ms from the last input to the frame, median run | Unsliced | 2 slices | 24 sites |
| --- | --- | --- | --- |
| The heaviest job, in its region | 33 to 10 | 36 to 9 | 21 to 8 |
| The same, globally | 32 to 21 | 16 to 11 | 13 to 9 |
| `anomalies` | 13 to 7 | 6 to 4 | 2.9 to 2.7 |
| `worst_prefixes`, second round | 8 to 3 | 4 to 2 | **0.6 to 2.0** |

On six real nodes, all copies, one run each. No stage was split in these, which is why 0.6 is under the first profile. Each run's 50 answers equalled DuckDB's.

| ns a row | Decode | Merge | Rank, join | Encode | History | All | Overlay | Mbit/s between regions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6 | 68 | 147 | 62 | 45 | 75 | 397 | 155 | 50.5 |
| Now, with the other work on sites and guesses | 68 | 61 | 46 | 23 | 72 | 270 | 129 | 42.5 |

`scenarios/split.yaml`, which splits a stage and kills one of its nodes, also had every checked answer right.

So the CPU's target is met, and **the bytes' is missed**. Queries that were not tuned to gain little.

## Bytes

**The factor of 2.5 was not coding.** The prototype sends one frame for three jobs, with one key column. For the heaviest job alone it takes 6.5 bytes a group, and Braid took 7.8.
I also took the traffic between regions to be the regions' frames. With one site in a region it is the *site's* frames, on their way to the twin abroad, and the regions' frames never cross.

A site has 177,000 groups, three quarters of them with one row. A key carries about 8 bits, a round trip 18 and a count 1.5. That gives the floors:

| Bytes a group | 0.6 | Now | Floor, estimated |
| --- | --- | --- | --- |
| Ten queries by prefix: count, sum, extremes, a sum of squares and a conditional sum | 7.8 | 4.5 | 4.1 |
| `worst_prefixes` | 4.2 | 3.6 | 3.4 |
| `anomalies` | 4.1 | 3.7 | 3.5 |

So no coding takes these three frames below 68%, and they are at 74%. Where regions have several sites, the first row is what crosses, and that is at 58%. The rest has to come from sending fewer frames:

- One frame for three jobs would tie their priorities and failures together.
- Both twins of a stage without history can stay at a region's only site, as they already do if that has shards ([the patch](../experiments/twins-at-home.patch)). By the frames' sizes that would take a further fifth off. It is not adopted: it moves every small region's twins, and its one run, on an overloaded machine, showed nothing.
- The real nodes sent about 4 Mbit/s more than the frames' sizes account for. Guesses that miss are the suspect; that was not traced.

**The forecast.** The extremes of a group of one or two rows *are* its rows. So its sum follows from them, and so does any aggregate of any function of that value, if the reader evaluates the function.
`Forecast` finds such functions in the plan, and `Residuals` sends the difference, in separate lanes for groups of one row, two and more. A wrong forecast costs only bytes.
It replaced a coding that compared lanes by samples, which saw that sum and maximum are often equal, but could not see a square.
With the forecast off, the heaviest frames take 3,790 kB and not 1,589, and their region stage 21 ns a row and not 17: fewer lanes to pack repay the expressions.
It gives the two light frames under 2%. Their gain is from keys, whose steps are now taken in the bits that vary.

**Huffman codes went,** since each number waited for a table look-up on the one before. Lanes now have one width with a few patches, or a gamma code in two streams.
I expected that to halve decoding. It didn't change it, since the forecast spends what the bits save. Encoding halved: a site's three frames take 21 ns a group on average.

## What is stored

Snapshots, checkpoints, tables' shares and results hold frames, and twins compare the frames in their spools byte for byte. So the stored codings are untouched.
The new one is only for groups that pass between stages and can be computed again. Their spools have another directory, so the usual sweep deletes an earlier release's.
A stage with a table, or one that a final stage reads, keeps the stored coding and its spool.

| Option | Why not |
| --- | --- |
| Tie the coding to the plan | Stored shared jobs would keep the old coding alive in the nodes, and every query would get a new version. |
| Convert spools at the upgrade | Up to 128 MiB for each replica, of what is only a cache |

## Each change

In ns a row for one copy, from one pair of runs each.

| Change | Where | Gain |
| --- | --- | --- |
| Write key ranges as rows come, with no decoding and no table of rows | Dividing in two | 62 to 13, with the new coding |
| The new coding, with the same table | The heaviest region stage | 47 to 36 |
| A frame that comes alone needs no table or sort | The same, with one site | 36 to 17 |
| Fetch the winners from encoded frames, reading only the keys of most blocks | `worst_prefixes` | 13 to 6; with 12 sites a region, 22 to 10, and 4.5 ms later |
| Test `HAVING` before finishing groups, once for all queries that share it; a bitmap for groups of several rows; constant divisors | The global stage | 32 to 24 |
| Don't read ahead through a history of over 16 MiB | `anomalies` | 39 to 35 |

**Dividing is not 0.** Nothing is decoded, but a stage with sliced consumers still encodes the whole beside the parts, which is about half of those 13 ns. The spool must serve any later range, a move compares digests of the whole,
and the limit on a frame's size is the whole's. Spooling parts needs all three changed, for about 1.5% of a row's cost. A site stage writes only the parts.

**The JIT gives a bare OR, sum or minimum over an array no vector instructions.** With any other operation in the loop it does: 1,024 longs take 64 to 88 ns and not 335, and a minimum 84 and not 950.

## What lost

**Merging sorted frames side by side,** one stretch of keys at a time, so that the table stays in the cache ([the patch](../experiments/merge-by-stretches.patch)). It was built first, and I expected it to halve merging.

| With the same coding | By stretches: ns a row; ms after the last input | One table, filled as frames come |
| --- | --- | --- |
| The heaviest region stage, 12 sites | 50; 31 | 58; 13 |
| The global stage, 4 regions | 23; 57 | 24; 28 |
| `anomalies`, 12 sites | 48; 17 | 50; 8 |

Sorted input already visits the one table nearly in order. And most windows wait for one late site, so work that can't start until the last frame is on the critical path. Only the case of one frame was kept.

Keeping a history's sums side by side gave 34 and 38 ns against 39 and 37, and was slower on 120,000 prefixes. Fusing the gamma code's two loops was lost in the noise.

## The roofline, and what is next

For the unsliced run, in ns a row. The present shares are read roughly from profiles. The floors are estimates, from 0.3 groups a row and loops of 0.1 to 1.5 ns a value.

| Work | Now | Floor | What stands in the way |
| --- | --- | --- | --- |
| Decoding four times and encoding once | 27 | 12 | About thirty passes over each block, none over 4% |
| History | 28 | 15 | Eight cache misses a group, in a table of 60 MB. Two would do if a key, its count and its sums shared a line. |
| Merging | 10 | 5 | A pass for each state column |
| Ranking and joins | 15 | 5 | Ten queries each finish and project their own columns |

The drawn queries spend most of their time elsewhere: on `COUNT(DISTINCT site)` over sliding windows. Texts are objects, which are numbered again at every frame, table and history, and no method has 7% of that.
Columns of texts as numbers with a dictionary are the next step.
