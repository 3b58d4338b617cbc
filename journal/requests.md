# From a probe's socket to its batch, and back

## The problem

HTTP and sockets were 19 to 37% of a node's CPU. `benchmarks/node-cost` gives six nodes the checker's kind of load, with probes that send together and hedge blindly, and reads each
thread's time and stacks. Everything here is from three cores of a virtual machine whose other 29 were busy. The same run there cost 188 and 289 ms/s within an hour, so we trusted shares of a profile more than totals.

With 900 batches a second at each node, in % of its CPU:

| | Before | After |
| --- | --- | --- |
| The kernel's `send` and `recv` | 9 | 13 |
| Decoding heads, routing, tokens, encoding replies | 9 | 4 |
| The second thread's wakings, and hand-offs to it | 6 | 0 |

The total had fallen meanwhile, also by ingest's ticks, which is why the kernel's share rose.

## The roofline

[`Transports.java`](../experiments/Transports.java) reads a request and writes a reply, with no HTTP at all. In µs of the server's thread for each request, one run each:

| Connections | NIO | epoll (**kept**) | io_uring | With a ring of buffers |
| --- | --- | --- | --- | --- |
| 90 | 17.1 | 15.5 | 14.7 | 15.9 |
| 1,000 | 13.1 | 11.4 | 10.7 | 10.2 |

We had expected more of io_uring. But entering the kernel is the small part. The rest is TCP, which on one machine also delivers the reply and wakes the client. One microsecond doesn't pay for a third
transport, which many containers forbid, and which lacks the datagram offloads that we use.

So a request costs at least 11 to 15 µs here, and ours now costs about 20. Only fewer packets can go much lower.

## Heads are recognised

A probe sends the same bytes before every body, but for the digits of its length. A node now keeps such a head, and compares. A match needs no decoder, no strings and no lookups, and
brings its route along: the stream's name, the headers' meaning, and the token, of which only expiry and revocation are checked again. A new connection tries the node's last eight heads, so it needs no decoder either.

- Netty still decodes every head that is new, and every chunked body. We considered a parser of our own, which would be as fast. But then odd requests would have two readings, and that is how requests are smuggled past proxies.
- A head is kept only if one plain `Content-Length` frames it, and only from a connection that has shown a token.
- Heads hold tokens, and one connection's bytes are compared with another's. So the comparison takes the same time wherever they differ.
- Replies are written as bytes. All connections read into one buffer and write from another, which stay in the cache.

A sender that changes a header with every request, such as `Idempotency-Key`, pays for the decoder and also for keeping a head that is never used.

## The second thread is for a full loop

It used to take every connection beyond the first 256. At 900 requests a second it took 13% of the node, half of that to sleep and wake. The profile also showed the loop waking it only to hand back
an event that nobody uses. Now it takes new connections only while the loop works, or waits for a core, for 60% of the time. [A storm of hedges](hedging-storm.md) opens new connections all the time, so it still gets the thread.
Connections don't move, so one that was opened in quiet times stays on the loop. [Client loops](shards.md#client-loops) have since replaced it.

## Timers

Netty's timers are promises that pass through its queue of tasks, behind whatever the second thread has sent. The loop now keeps its own, and runs them after each look at the sockets, so statuses don't queue behind requests.
A timer may be late by a sixteenth of its delay, up to 4 ms, which lets neighbours share a waking. The scheduler's tick is cancelled when its last task ends, where it used to wake the loop once more.

Two of the JVM's own threads woke an idle node 24 times a second, for 2.2 ms/s, and are now off. An idle node went from 37 ms/s and 131 wakings to 24 and 81, side by side in one run. That
includes the end of the trio's heartbeats, and we didn't measure the timers by themselves.

We looked at handing syncs to a thread more cheaply, and left it. The hand-off is under 2% of a node, and nearly all of it is the one waking that any hand-off needs.

## One connection for many sources

| Option | Why not |
| --- | --- |
| Pipelined POSTs, which already work | Replies come in order, so one slow receipt holds up every source. nginx passes them on one at a time. |
| HTTP/2 | Each batch still has headers to decode, and a stream to open and close. |
| Many batches in one POST | Any proxy passes it. But it needs a second format and second limits, and its reply waits for the slowest batch. |
| A protocol of our own on another port | A second port to open, secure and document |
| **A WebSocket, with a batch in each message (chosen)** | Some proxies must be told to pass it on. |

Each message becomes the same `Exchange` as a POST, so receipts, refusals, budgets and what closing hears of a refused or broken upload can't differ. That is why the frames are read by our own 80 lines: Netty's decoder holds
a frame until it is whole, outside the budget of bodies, and nobody would know whose upload had broken off. Unmasking through Netty's checked accessors took 3.6% of a saturated trio, and is now done in an array.

A connection with too many batches unanswered gets 429s. We first meant to stop reading it, but then its sources would seem silent, and be given up on.

The Java client opens one only when a node takes 16 small batches a second from it, and never waits for it. So a lone probe behaves as before, and a proxy that refuses costs one attempt each half minute. Backlogs and
large batches stay off the live sources' connection. The JDK's WebSocket was no use there, as it takes no `SSLSocketFactory`. It is the other party in our tests.

## What it gave

These compare release 0.4 with all of the work so far: this entry's, [the warm start](warm-start.md), ingest's ticks and the overlay's beat. One run each, with answers checked, in ms/s for a node. The `crowded` pair ran one after the
other, and the others side by side. The compilers' part is large because the runs are short.

| | 0.4 | Now | Of that, compilers | Wakings a second |
| --- | --- | --- | --- | --- |
| `idle` | 29 | 18 | 4.5; 4.6 | 131; 60 |
| `light` | 74 | 48 | 20; 15 | 262; 136 |
| `crowded` | 180 | 114 | 17; 13 | 974; 366 |

That is 63%, against a target of 40. With both `crowded` clusters and their labs on the same three cores, both fell over 20 s behind.

| `lab cost`, on three cores | Rows per CPU-second | At, rows/s | Target |
| --- | --- | --- | --- |
| 0.4, JSON of 25 | 240,000 | 646,000 | |
| Now, two runs | 282,000; 315,000 | 497,000; 840,000 | 500,000 |
| On shared connections, two runs | 491,000; 454,000 | 840,000 | 1 million |

Both targets are missed. The first run of each is from a little earlier, and the machine's load varied from 35 to 70. On shared connections the sockets are no longer the cost: [most of it](shards.md) is what each of three
members files for each batch. They also fell behind at the step after one that used only 1.85 of the three cores, for [two reasons](shards.md#client-loops) that we found later.

Six hundred probes on shared connections kept every promise through a kill and a pause (`scenarios/shared-connections.yaml`). So did 200 sources of one Java sender under TLS: 24,100 receipts, all exported, and none slower than 163 ms.

## A storm of hedges still feeds itself

One trio on three cores got 300,000 rows/s from 3,000 probes that add a node every 50 ms, which is under half of what it holds with well-behaved ones. It was 5 s behind after the cold start. A surge of 14 times for 10 s
made that 22 s, and it stayed there for the remaining 27 s, on 2.75 cores. Statuses, `stale` and every answer stayed right. That is one run, with the lab itself up to 364 ms late, and we did not run 0.4 beside it.

Once receipts are slow, each batch comes three times, and each copy still costs its system calls and a parse. Next we would profile this state, and recognise a small copy by its source and span before parsing it.
To repeat it, run `benchmarks/node-cost/restart.yaml` with no `steps`, that count and rate, `spread_ms: 250` and such a surge.

## `lab cost` at its saturated step

It printed thousands of stack traces, and 9,223,372,036,854,775,807 rows per CPU-second. We first suspected its shutdown, and could not reproduce it so. Both had one cause. With slow receipts, the probes opened connections until the
process had no descriptor left. Each further attempt logged a trace, and the meter, which could no longer read `/proc`, counted no CPU. `ulimit -n 2000` gave 2.7 million lines. The probes now share half of the descriptors, and a step
that did not hold gets no figure.

## Limits that a client seldom meets

| What | Limit | Beyond it |
| --- | --- | --- |
| Batches that await an answer and take more room than their bodies | 8 MiB more, and one batch beyond that | 429 for large bodies |
| Unread replies of over 4 KiB | As much again as the bodies | 503 |
| Unread windows of over 16 KiB | A sixteenth of the heap. Consoles share one copy of each. | History of such queries waits, and consoles that take nothing for 3 s are reset. At twice the limit, so are those with the oldest copy. |
| Reads of over 256 KiB of windows from disk | One at a time on a node | The others wait, each until its console can take more. A read that takes over 1 s holds up no other. |
| Large batches waiting for the disk | 24 MiB | 429 |
