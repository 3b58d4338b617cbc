# Restores that can be run again

A restore has two uses. After a total loss it must bring back everything, also if it fails halfway. In a running cluster, as when someone wants a dropped query back, it must undo nothing.
It can't tell which it is in, so one rule has to serve both.

## Rows

| Option | Outcome |
| --- | --- |
| Fill only a table that has no rows, as 0.5 did | It takes its own half-filled table for the cluster's. |
| Insert every key that the table lacks | Rejected on paper. It revives each rule that was deleted since the backup. |
| Merge only into a table with another id than the backup's | Rejected on paper. A table that was dropped and made again would get its old rows, and a second restore would undo deletions. |
| Note the progress in the catalog | Rejected on paper. The note and the rows are agreed by different nodes, so either can be ahead. |
| Derive the progress from the rows | Chosen |

The first part goes into an empty table. A later one goes in if the table has every row of the parts before it, and no key of its own. The table's session checks the latter on the rows that it has just read.
What is then still lacking is counted and named.

Two things are left. If someone changes a row of the first part between two runs, the second names the rest and doesn't insert it. And if exactly the last parts of a table of over 16 MiB have been deleted, a restore takes that for its own unfinished work.

## A stream's options

Statements carry no time, so their order must say which side is newer. The cluster's options are older only if its whole sequence of them occurs in the backup's.
A new cluster whose file was brought up to date can still look older than it is. So a retention is never shortened, since that alone deletes something.
The restore writes an `ALTER STREAM` for each of the backup's later steps, not just for the last. Otherwise the shorter sequence could match again after an operator's next change.

## Queries come last

A restore made the tables and started the queries in one change, and then sent the rows. So a `NOT EXISTS` counted 10 in its first window where 0 was right, with no mark.
It now restores without the queries, fills the tables, and restores again. That uses the rule above twice, and needs no state in the catalog.
Waiting for the rows' window wasn't enough: a query with an allowed lateness begins that far in the past. So the last step is told the window, and no reader of a table begins before it.

## A sink's table

A sink guessed whether an emptied table was about to be restored, by waiting 30 s, and whether lost rows were worth a search, by their age. Now an empty table that should have rows stops it until those are back, or until it is started with `--from`.
I had meant to stop it for any change to its table. But a table that has only lost its newest windows, as in a failover, says by itself where to go on, and 0.6 promised that. So that case stays automatic, with no limit on age.

## Counting missing sources

Above 1,000, a trio sent the number of its missing sources in place of their names, so one that two trios awaited counted twice. Names are now always sent if the version counts several trios of that site. A site's only trio has nobody to overlap with, and keeps the short form.
