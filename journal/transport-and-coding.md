# Transport and coding

## The problem

A window waits for the slowest of its packets, so with any loss every window meets one. The spikes that came with the
design had already ruled out stream transports: for a 60 KB frame over 150 ms at 5% loss, p99 was 1,462 ms with TCP (BBR),
818 with QUIC and 157 with coded UDP, and TCP took 20.7 s to deliver again after a 20 s cut. Those UDP rows had no
congestion control, no encryption and an ideal code, so the open question was what a real one costs. The budget is
20 Mbit/s between regions, and sending every large frame twice to each of two receivers doesn't fit it.

## What was built

Two layers. A link to each peer numbers packets per path and acknowledges them; it resends chunks, not packets. Frames
and messages are chunks on top of that.

The design had receivers send negative acknowledgements. We left those out. A sender knows from the link's
acknowledgements which of its symbols arrived, and it owes only a count: as many distinct symbols as its share has
sources. The receiver says one thing, its cursor and each sender's share, and every such message replaces the last. That
made a sender's restart and a lost subscription the same case.

The two senders start from opposite ends of each block. With no loss their halves are the plain frame, and nobody encodes
or decodes. That is why the code is a plain table-driven Cauchy code that makes one repair symbol at a time, and not the
spike's faster one, which works on whole blocks. Its speed was not measured.

## Measured

In the virtual world: 15 sites, 24 streams of 900 bytes and 16 of 60 KB between regions, longest path 148 ms, every frame
compared with its source. Delays are for the 60 KB frames in ms, as the range over three seeds, at commit 5fdad3e. Random
loss is 1%, and 5% across the Atlantic. Bursts are 3% loss in runs of 8 packets.

| Each sender sends | Mbit/s, healthy | Healthy p99 | Random loss p99 | worst | Mbit/s | Bursts p99 | A sender freezes, worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The same whole frame | 18.1 | 137 | 233-235 | 387-445 | 18.7 | 420-491 | 137 |
| A whole frame of different symbols | 18.1 | 137 | 141 | 151-152 | 19.6 | 311-345 | 137 |
| Half, with resending only | 9.8 | 148 | 546-611 | 890-924 | 10.4 | 932-991 | 479 |
| **Half, with repair symbols** | 9.8 | 148 | 152-262 | 421-447 | 10.9 | 844-940 | 479 |
| The same, with three replicas | 22.2 | 148 | 151-152 | 283-287 | 24.6 | not run | 148 |

At equal bytes coding beats duplicates clearly. Halves with repair give about the duplicates' delay under random loss for
58% of the bytes. They lose when a sender dies, where one window waits 250 ms and a round trip, and under bursts, which
repair symbols hardly help: we had expected more from them there. Three replicas hide the dead sender at 2.3 times the
bytes.

So the choice is by case. Halves are only for large frames between regions, where bytes are dear and the queries that
send them have time. Inside a region both senders send everything, and so they do for small frames, which decide
`anomalies`. Small frames' p99 stayed at 148 to 151 ms in every row with two replicas.

## Sessions without clocks

A replayed datagram must change nothing, even after a restart has emptied the replay window, and wall clocks may be wrong.
So each end of a link has a random name, datagrams echo the other's, and a name is paired only once. It costs one round
trip at first contact and none for a new relay.

Two bugs got past the overlay's own 150 seeds of random faults, and were found by running whole clusters:

- **A false digest mismatch**, which stops a query. A receiver restarted and numbered its subscriptions from zero again. A
  digest still queued for its former self was resent in the new session, and landed on another stream. The overlay's test
  had always resubscribed to the same streams in the same order, so the stale digest was right. Now nothing outlives its
  subscription.
- **A handshake that never ended.** When both ends opened at once, each could answer the other's acceptance with a fresh
  offer. The first fix had both hold back their offers for a while, and then sometimes both waited. Now only the end with
  the lower node code does.

Fuzzing with damaged packets under a valid seal found that a frame that failed its digest stopped the node. It now stops
only its query.

## Memory

A link was at first kept for two minutes and a key until a cache filled. Since every node visits other sites in turn,
1,000 idle nodes then overran a 2 GiB heap. Links now go after 30 s of silence, and keys every 20 s. An idle node sends
178 bytes a second among 120 nodes and 259 among 1,000; the difference is a handshake per visit.

## Frames, as built

A receiver subscribes to the two best replicas upstream, and tells them its cursor, which is all the state that removing
duplicates needs. It asks further replicas when one of the two is unreachable or three windows behind, or when nothing has come for 1.5 s.

| Frame | What each sender sends |
| --- | --- |
| Small | All of it, at once. Between regions one copy also takes a detour, so a cut costs no timeout. A node that sees random loss sends each twice. |
| Large, from the receiver's region | All of it, the two starting from opposite ends. |
| Large, from another region | Half, or only its digest if a sender in the receiver's region has it. If the other is late, the rest follows as a *spare*. |

On a path that loses packets at random, senders add Reed-Solomon repair symbols, and any sufficient mix rebuilds the frame.
Both senders always send the frame's digest. If two differ, the query stops.

A node holds about 32 MiB of frames for all its subscribers. Beyond that, each gets only its next two windows, however many it allows.
Stored windows that console nodes give each other are bounded likewise, and a question that finds no room is asked again.

Streams between the same two nodes share packets. After four in quick succession, one that isn't full waits up to 8 ms for more. One packet
back acknowledges a window's small frames and moves their cursors, and the next window's frames acknowledge that.
The beats that a site's nodes send each other every second likewise acknowledge each other.
