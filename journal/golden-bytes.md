# Bytes that can't change without their number

## The problem

Releases with the same numbers [run side by side](live-upgrades.md). If a message or a frame changes and its number doesn't, replicas disagree or a node misreads its peer, during an upgrade. Nothing made an author notice.

## Options

They were weighed by reading, and the last two were built.

| Option | Verdict |
| --- | --- |
| A sample of each message, with its bytes | About 200 classes write bytes, most of them inline in a state machine. Each would need a way to be made alone, and a new message with no sample would pass. |
| A digest of all that a seeded cluster sends | Any change of timing changes it, so it would be recorded again without thought. It also misses the messages that the seed doesn't cause. |
| Run the last release beside this one in CI | The truest test, but it covers only what the run does, and needs a second build. `checks` has it for a run by hand. |
| **Read every writer from the compiled code** | Chosen for messages and files. It can't miss a writer, and takes a second. Each write is listed with the names of its last operands, so two numbers that swap places show. Enums that are sent by number are listed too. |
| **Digests of what the engine makes** | Chosen for frames, snapshots and rendered windows, whose bytes depend on orders and hashes that no layout shows. The 52 plans are stored, so that a new planner neither hides a change of the engine nor looks like one. |

## What it costs, and misses

A renamed field looks like a new layout. That errs on the safe side, and the failure lists the lines, so an author can see that the bytes are the same. Whether a writer counts as stored is inferred from its package and its callers, which takes in some messages too.
It can't see a new meaning in the same bytes, JSON between nodes, or the files that DuckDB writes. `ReleasedDataTest` covers reading those.

Three planted changes each failed the right check: two kinds of control message swapped, a stored number's width, and a snapshot's first field.
