# What an export covers, and which lines are one batch

A tester showed five wrong answers of `braid run` over exports, in two kinds. Two came from naming a batch by its columns. Three came from hanging what a file says about
itself on lines with rows. The options below were weighed by reading. Only the chosen ones were built, and nothing was timed.

## Which lines are one batch

| Option | Why it lost or won |
| --- | --- |
| Hash further fields into `part_of` | A field is raw JSON before it becomes a column, and a typed value afterwards, so `1.50` and `1.5` still differ. |
| Have nodes write `saved_as` on every line, and use it as `part_of` | It is exact for new files. But those of 0.7 stay wrong, and count twice beside new ones. |
| **Go by what the site goes by** | A one-off has `saved_as`. No two other batches of a source overlap, so lines that do are one batch. Both facts are in 0.7's files and in a node's own export. |

The digest of the columns stays as the name of a batch that is read as it was sent, and joins that to its exported line.
Overlap doesn't make one identity: two exports can have disjoint parts of a batch under two digests, and a third can overlap both. So a line is compared with all that it overlaps.

## What a file covers

Each export begins with an empty batch for each site, made from the catalog alone. A line of another shape would have broken every reader of batches.
`Coverage` gathers the headings, and `Shortfall` alone decides whether a window may differ from the cluster's.

| Option, for a table that began within the span | Why it lost or won |
| --- | --- |
| Always say `partial` | A whole replay could no longer be checked against the consoles. |
| Start each table in its own window | A table over sums also depends on where its input began, and one with a lateness on what arrived as it began. That would be a second copy of the placer's rules. |
| **Begin the query afresh there, if all its tables began together** | It is the case of a run that starts with the table, which was right already. Tables of different ages make every window partial. |

`--only` makes no window partial, since the user asked for just those rows. `--without-site` does, since the command itself advises it after a fault.

## Cost

An export has one more line for each site, and a stream's page one more field. More windows say `partial` though their rows may be right: those of queries with a keyed table, and the last ones of a query with a lateness.
