# The catalog is stored by a library, and reports are not

## The problem

Every field of the catalog had a writer, a reader and a rule for older files. New fields went at a section's end "while bytes remain", or into sections of their own, so one stream lay in three.
Each feature had to edit those codecs, and a field that was left out vanished in silence.

## Options

| Option | Outcome |
| --- | --- |
| Protocol Buffers | Not built. The generated classes would need copying to and from the records, which is the same two functions for each. |
| Kryo | Not built. Its bytes depend on its own major version, and stored data must open in every later release. |
| **Jackson's Smile, under the records' own names** | Chosen. Nodes load Jackson anyway, and Smile writes a repeated name as one or two bytes. |

[`CodecCost`](../experiments/codecs/CodecCost.java) compared them on 1,000 nodes and 50 made-up queries, in three to five runs on a busy machine. Times are of the processor.

| | By hand | Smile |
| --- | --- | --- |
| The whole catalog | 239,474 bytes | 365,625 |
| The step that begins a move | 581 bytes | 886 |
| Making that step, at the placer | 0.45–0.84 ms | 0.71–0.93 ms |
| Applying it, at each node | 17–37 µs | 38–61 µs |
| The first opening, in a JVM with no cache of classes | 81–114 ms | 336–439 ms |

The start is the real price. A real node, with its cache, opens a small catalog in 0.12 to 0.17 s. Twins hide a restart, and versions are rare, so we took it.
A section whose value has not changed is no longer encoded at all.

## What stays by hand

- **The readers of 0.1 to 0.4,** which will never change again. Such a catalog is known by its section `head`. Its open votes and logged steps still apply to it, and the first new version rewrites every section.
- **The digest of a plan,** since 0.4 stored those as keys.
- **Reports.** Each node sends one all day, and they are never stored, so names buy nothing. With one replica a report has 113 bytes by hand, 645 with names, and 152 as arrays.
  Writing and reading it take 1.4–2.0 µs by hand and 3.4–5.3 as arrays. At 20 a second, with cold caches, they take 170–253 and 271–331 µs. A third more bytes for the placer is not worth 200 lines.

## The danger

Renaming a record's component now changes the stored format. An unknown name is refused, never skipped, and `StoredNamesTest` fails if a listed one disappears.
