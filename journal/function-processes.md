# Java functions run in processes of their own

## The problem

Functions ran in the node's JVM, which can't refuse a halt, end a thread or say whose its objects are. 0.6 met that with an agent that rewrote `Runtime.exit`, a file that was written before each chunk, counts of deaths,
notes from a dying node, and a guess from a stack trace at whose thread had failed. Each fix bred a new report, and four scripts were still open. `isolation/drawn-bad-functions` ends all three nodes at 7e0386d6, with its first seed.

## The rule

No user's code runs in a node. Their jars are not on its class path, and it reads their classes as files. Loading one without initialising it is not enough: reading its annotations initialises any enum that they name.
The compiler no longer folds a call with constant arguments. The first chunk makes that call once.

Only the first of these options was built, before. The others were weighed on paper.

| Option | Why not |
| --- | --- |
| [The sketch](../experiments/function-processes.patch): object streams on standard input and output | It had no bound on processes, and lost the node's `-D` properties, which changed a sound function's answers. Native code and the JVM itself print to standard output, into the replies. |
| A socket in a temporary folder | It needs a writable folder and a short path. One line of shell moves the pipes to descriptors 3 and 4, and also sets the limits. |
| A process for each query | The cleanest, but 100 queries would take 6 GB, or start a JVM for each window. |
| One timeout of a minute, twice | A hung query would stop after two minutes, and eight hung calls would hold the pool all that time. |
| Polling a child's memory and threads | A loop starts thousands of threads between two looks. `ulimit -d` counts stacks too, so the kernel refused the 306th. |
| Shared memory with spinning | It would save the round trip below, and burn a core for each child. |

Queries share children, so blame needs care. The second try has a fresh child to itself, and only that can stop a query. A call that takes 5 s begins again with a minute, in a lane of half the pool that each query may use once at a time.
So whatever hangs, half the pool is never more than 5 s from being free.

**Wrong at first.** A child answers after 20 ms with the rows that it has, and I let the second try do so too. A cold JVM then returned a row or two, which counted as a success, and the fatal row got a first try again.
The unit tests passed. The seeded script passed too, but a query took 36 to 80 s to stop, at one JVM for each row before the fatal one. A second try now keeps its child until the request is done (`aRowIsTriedTwiceThoughThoseBeforeItTakeManyTurns`).

## The cost

`benchmarks/functions/FunctionCost.java`, 7e0386d6 and this design by turns, three runs each, on four cores of a virtual machine whose load equalled its 32 cores. Elapsed time for each row:

| Function | Rows in a chunk | 0.6 | Now |
| --- | --- | --- | --- |
| `2 * x` | 1 | 134, 135, 163 ns | 112, 365, 572 µs |
| | 16 | 34, 33, 43 ns | 8.7, 13, 32 µs |
| | 1,024 | 53, 28, 60 ns | 344, 442, 867 ns |
| A text in and out | 1 | 2.1, 2.1, 2.0 µs | 111, 355, 374 µs |
| | 16 | 186, 192, 193 ns | 6.6, 15, 24 µs |
| | 1,024 | 70, 80, 72 ns | 438, 626, 1,178 ns |

So a chunk costs one round trip, and a row 0.2 to 0.8 µs more. Two bare processes took 65 to 100 µs to pass a byte there and back on the same cores. A trivial function on full chunks is 6 to 16 times slower, at one to three million rows a second for each thread.
0.6's figures leave out its watch, which wrote a file twice for each chunk. The first call took 0.3 to 0.8 s, against 0.15 to 0.3. An idle child has 59 MB resident, 34 of them its own. Nothing has been tuned: whole columns in place of tagged values would be the first step.

In the seeded script, on the same cores, a sound query beside six bad ones had a worst window of 3 s, and of 6.2 s beside all fourteen. Its children had been killed or frozen from outside too.

## Mends

A mend runs the old text again for [the windows in doubt](mends.md). If that failed too, they were skipped. A function that had exited always failed again, so a restart beside an exit always left a gap.

0.6 [chose that gap](bugs/exit-beside-restart-skips-windows.md), since an exit may depend on the machine, and then some node may have given the window. That argument stands: no evidence tells the two histories apart.
What changes is that the contract decides, as it does for endless recursion. A function must be deterministic, so an exit proves that nobody had the window, but only if all of this holds:

- It happened in a fresh process, on a second try.
- The class had been set up by an earlier request. A library that lacks a file mostly exits as it is set up.
- No signal or crash ended the process, and no other thread called `System.exit`. A shutdown hook looks who is exiting.
- It is the rerun that fails, so the query has failed before. `DatagramCutTest.soItDoesAfterAnExitAtOneNode` has an exit at one node while another, cut off, gives the window.

A function that breaks the contract in just that way can give one console other rows, and the guarantees say so. A timeout, a full heap or a crash depends on the machine even for a deterministic function, so those still leave the gap, with its 410.

A rerun can fail at a later window before consoles have the earlier ones. Those were skipped too, and now get a shorter rerun. Each is shorter than the last, so that ends.

## The note of a dying node

It also blamed a query without functions, if that was the largest at work when the heap filled. That was a guess, which once [could hit a bystander](bugs/full-heap-blames-a-bystander.md), and it went with the rest.
Queries' memory is counted, and a worker that runs out pauses its query. If memory that nobody counts ends a node, [further deaths find the query](full-heap-suspects.md).

## Leads

| Lead | Outcome |
| --- | --- |
| A `DELETE` goes through if its function catches a refused exit | Nothing is refused now. On real nodes it got 422. |
| A function that never returns, in a `DELETE` | It got 422 after 5 s. Statements get no long try, since their table's other changes wait. |
| A crash counts against every function that was being called | Nothing counts crashes. |
| A mended query waits for a dead node if another member restarted as it died | It loses nothing, and is no matter of mends: every query of that trio waits, as the guarantees say of a restart beside a dead member. `MendTest.norDoesItWaitForTheOneThatDied` stays. |

## Left

A child's CPU is bounded only by its niceness, so hundreds of spinning threads slow other queries until it is replaced. Four queries that hang at once fill the long lane, and a sound call of over 5 s waits for them.
The simulator's drawn seeds call no functions, so no planted bug covers this. `RandomMendsTest`, `DatagramCutTest` and `MendTest` run the real children.
