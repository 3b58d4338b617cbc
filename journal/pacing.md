# When the placer may spend CPU

## The problem

[On separate machines](scale.md) the placer twice made a busy cluster worse. It split a stage in four regions in the same
instant, and sixteen replays held windows up for 4 s, and for 28 s when a node died meanwhile. And it took a saturated node
for a limping one, and gave its replicas to nodes that were nearly as busy, in a run with 85 catalog versions.

It counted moves, and a move's cost is not in its number. A stage with no history starts for nothing. One with history takes a
snapshot or a replay, and a split always takes a replay, from every trio of its region. It also never looked at how busy a
destination was: its idea of load was the sum of the replicas' weights, which leaves out ingest.

## What changed

| Rule | Why |
| --- | --- |
| Catch-ups take turns, and [the less needed, the fewer](../docs/internals/replicas.md#placement) | A lost twin can't wait, and a split can. |
| A move that can be done without goes only to a node that stays under 65% busy, and a node sheds work only above 80% | The gap keeps a replica from coming back. With no room anywhere nothing moves, which is right: the cure is more nodes. |
| A high load is no longer limping | It is a cost like any other, so a node sheds only as much as it must, and is not shunned for ten minutes. |
| Memory is hot at a quarter of the node's own heap | The four splits were for 118 to 140 MiB of state, against a fixed 96 MB, on half-idle machines with 4 GiB. They were not needed at all. |
| A split is called off when trouble comes, and waits twice as long each time | It may have been the cause. |
| Work is hot at 150 ms, and goes straight to 2, 4 or 8 slices | Two stages of 300 ms were already most of a second, and each further split replays again. |

Starting large zones with several slices was proposed and not built. It would multiply the datagrams of every light query.

**Stalls.** A machine that is stopped for 600 ms in every 900 is never two windows behind, so comparing twins can't see it.
Each node now reports how late its one-second timer runs, which costs no message or wake-up. The same figure tells a starved
host from a bad machine: when over a tenth of the nodes stall, nobody is blamed. In `PacingTest`, 45 stalling machines with
hot stages move nothing in five minutes.

## What went wrong on the way

- At first any trio that sealed late counted as trouble. The simulator showed that one probe that often falls silent then puts
  off a split for ever. Now a member of that trio must also be busy.
- A lab run in which every process was frozen for three minutes ended with a new placer, and a replica moved off its node. A member
  had counted its own pause as the placer's silence, and the placer weighed 0.3 of a node even in a cluster of nine. Both are fixed.

## Still wrong

- A limping producer makes the finals that must read it lag too, and they are suspected with it. In a cluster under 20 nodes
  that is too many suspects, and nothing is moved: simulator seed 1700125 at 928d377 with `--sites 2 --storms 1`, once in 260
  limping machines. In a larger one an innocent node could be emptied. Lag should not count below a slow stage.
- At a site of three nodes, one has the old replica and one the final stage, so both new slices can land on the third. In
  the lab a second move spread them within 25 s.
- The split at 1.2 million rows a second on one-core machines was not repeated. The lab's has 130,000.

## At 1,000 nodes

By arithmetic on one core, for 250 sites and 50 queries: the first placement takes 1.3 s, and a review for gains 0.4 to 1 s, every
10 s in the background lane. Looking for repairs takes under 0.1 s. The catalog has 245 kB and a move sends 2 kB, which
a node applies in about 2 ms. We left all that alone, except that the topology no longer sorts its nodes at every call.
