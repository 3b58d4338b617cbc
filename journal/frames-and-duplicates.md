# Duplicates, and what a slow replica costs

## The problem

Two replicas send everything twice, and one may be minutes behind. Dropping duplicates by tuple means remembering
400,000 identifiers for each second of lag: 12 million at 30 s. Replicas also see their inputs in different orders, so
their tuples can't simply be merged.

## The choice

A stage emits one frame a window, and the frame is the same bytes at every replica. A duplicate is then a window below
the receiver's cursor. Tuple identifiers were not built: the arithmetic above rules them out at a 384 MB heap.

That leaves three things that could still differ between replicas or grow with lag.

**What travels beside the rows.** A console is told how many sources were given up on in a window. Adding counts from
stage to stage would count a site once per slice, and once per region for a stream that every region reads, so the total
would change when a stage is sliced anew. The envelope carries a sorted map from trio and stream to its count, and
merging is a union. It is empty, one byte, in a normal window. Inputs that are read a window late don't count, since
their sources belong to another window.

**Slicing.** Frames are fed to the operators as they arrive, and can't be taken back. If a producer were sliced anew
after a consumer had fed one of its three old slices, the consumer would need the other two, which may be gone. So a
consumer feeds a zone only when all its slices have given the window. It can then drop a partial window and subscribe to
the new slices at any moment. An unsliced zone loses nothing by this.

**Buffers.** Nobody queues for a slow consumer. Consumers pull, a bounded number of windows ahead. A producer keeps three
frames in memory and the rest on disk, and a site stage keeps nothing and computes a window again from the seal.

## The spool is not a log

Frames and results are written out of order (live windows first, holes later), read by window, and can all be had again.
An append-only log would need a scan at every start, or an index in memory: 86,400 entries for each query at a day's
retention. Each file here holds 256 windows behind a table of 256 slots, so opening it reads 4 kB, and three files are
open at a time. A slot carries a checksum over the window's number and its bytes. A torn or damaged value reads as
missing and is fetched or computed again. Spools are never synced, except before a checkpoint.

## Producers run ahead of stalled consumers

When one site is isolated, every final stage stalls. The other regions could stall with it, which needs no spool. They
would then have 30 windows to compute at the heal, all at once. They go on and spool instead, so that only the isolated
site's region has a backlog to compute.

## Live heap, measured once

Nine real processes under the outside checker, 400,000 measurements a second over three sites, on a machine that other
work had overloaded. Live heap is the total of `jcmd PID GC.class_histogram`. The busiest node was paused.

| Nodes | Before | 30 s into the pause | About 5 minutes in |
| --- | --- | --- | --- |
| Its two site mates | 48.5, 46.9 MB | 60.6, 55.4 MB | 28.4, 40.8 MB |
| The second site | 42.8, 47.7, 34.0 MB | 46.8, 48.8, 34.9 MB | 23.8, 23.1, 32.1 MB |
| The third site | 21.7, 27.9, 35.3 MB | 21.5, 27.6, 35.9 MB | 49.6, 46.2, 68.6 MB |

At 30 s the six other nodes grew by 9% at most. The site mates grew by 25% and 18%, having been given the paused node's
replicas by then. The last column settles nothing: the machine's load average had passed 140, and the placer had taken a
node of the third site for dead. That site's growth is unexplained, and the run needs repeating on an idle machine.

## Live heap, with a replica that really is five minutes behind

The placer replaces a paused replica within seconds, so the run above mostly measured a move. `scenarios/memory.yaml` now takes the
catalog's majority away with the paused node. Nine processes, 400,000 rows/s over three sites. A first try at idle priority on a busy
machine was starved into nonsense. In the second, at ee017b1, every window was on time and the 60 answers compared were exact.

| Live heap, MiB | Before | 30 s behind | 294 s behind | 1 s after it woke | 10 s after |
| --- | --- | --- | --- | --- | --- |
| Its site mates | 51.2, 44.3 | 59.4, 42.2 | 62.7, 47.8 | 73.5, 66.4 | 71.7, 58.4 |
| Its twin, and that one's mate | 71.9, 45.3 | 71.7, 44.1 | 75.0, 46.4 | 91.0, 56.9 | 83.1, 54.5 |
| The third site | 23.6, 35.8, 48.8 | 21.6, 34.9, 48.6 | 27.2, 39.1, 52.6 | 24.0, 37.0, 51.0 | 24.0, 35.9, 49.5 |

So the lag cost at most 16% at 30 s and 22% at five minutes. The catch-up cost up to 50%, and about 10 MiB a node stayed. We put that
down to the second runner that a site stage makes for old windows, which was never freed. It now goes after a second without use.

The same run at 5dff50b, again on time and exact:

| Live heap, MiB | Before | 30 s behind | 294 s behind | 1 s after it woke | 10 s after |
| --- | --- | --- | --- | --- | --- |
| Its site mates | 59.4, 46.0 | 60.5, 42.5 | 61.5, 44.8 | 144.8, 65.1 | 127.9, 50.5 |
| Its twin, and that one's mate | 63.7, 54.5 | 62.3, 55.1 | 64.9, 56.7 | 73.8, 57.1 | 59.5, 49.4 |
| The third site | 29.7, 37.3, 50.0 | 26.7, 35.9, 49.3 | 29.0, 38.2, 51.0 | 29.6, 37.6, 50.4 | 26.5, 36.0, 48.8 |

While the replica was behind, no heap grew by more than 4%. Outside its site the catch-up cost at most 16%, and nothing stayed. But one
site mate more than doubled, so the scenario failed its limit of a quarter, on the last two measurements. The woken node is also
a member of their trio, and has five minutes of batches to fetch from them. We suspected that copying.

## What a site mate holds when a member wakes

The doubling did not recur at 79992af, so its cause is not known. That run still failed, and heap dumps of the mates showed why:

| Held by | More than before the pause, MiB | Now |
| --- | --- | --- |
| The site stages' second runners, for the old windows that the woken replica asks for | 5 to 11 | Live and old windows share a runner. A second exists only while both are being computed. |
| Index pages read back from disk, with two strings for each batch | 3 to 6 | A page shares its sources' names |
| Copies on their way to the woken member | 1 to 3 | Unchanged |

| Code | Site mates: before, and the most | The twin | Scenario |
| --- | --- | --- | --- |
| 79992af | 49.9, 78.7; 41.5, 63.9 | Within a quarter | Failed |
| One runner | Within a quarter; 42.9, 56.5 | 63.0, 82.1 | Failed |
| And shared names | 55.6, 63.1; 41.8, 48.1 | 63.4, 72.2 | Passed |
| The same again, on a busier machine | 57.8, 67.1; 45.7, 50.6 | 63.5, 74.0 | Passed |

The twin's 82 MiB was probably measured while it made its snapshot, and nothing has changed there, so **the scenario can
still fail** when a measurement falls in that half second.

## What a placed replica holds

A replica gives window W only when it has every input that it needs for W and all the history that W depends on. No timeout closes a
window. It keeps computing while its consumers are stalled, and writes each frame to its *spool*, a file in `replica/`.

| It holds | Bound |
| --- | --- |
| Input ahead of the current window, on time | 2 to 5 windows |
| The same, while another input is missing | 2 to 64 windows, within 4 MiB for the node |
| The same, while catching up | 2 to 64 windows, within 48 MiB for the node, and 4 MiB if nobody waits for it |
| The same, while its snapshot travels | 24 MiB, or as much as the snapshot weighs |
| Output in memory | The newest 3 frames |
| Output on disk | About 128 MiB or two hours |

Input is allowed by the size of earlier windows. If frames outgrow that, a replica takes the allowance back once it holds 36 MiB at most.

Replicas send each other nothing while they are on time.
