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
