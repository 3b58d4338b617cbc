# PostgreSQL as the port's specification

The port read a command's first word, passed over settings, and wrote parameters into the text as strings. Now each is obeyed as PostgreSQL would, or refused.

## The count of a DELETE

A transaction's changes are one script, sent at its commit. But a `DELETE`'s reply has a count, and comes before the Sync that commits.

| Option | Verdict |
| --- | --- |
| Send each `DELETE` at once | The bug: a later failure kept it. |
| Count by a trial run | No. It doubles the reading, and the count may be wrong by the commit. |
| **Withhold the replies until the Sync** | Chosen. A client may expect nothing before a Sync or Flush. After a Flush the reply has no count. If the commit fails, the error takes the place of the last change's reply. |

## Parameters' types

| Option | Verdict |
| --- | --- |
| Describe all as text | No. asyncpg then refuses numbers. |
| Read the casts of stand-in strings from DuckDB's plan | No. Some functions need a real value to bind. |
| **DuckDB's own parameters, for questions** | Chosen. It gives no type in arithmetic or `ANY`, so the probe writes `a + coalesce(a, $1)`, and drops the `ANY`. It costs a further question, so it is asked only for a description, or for a value that could be misread. |
| **The column beside it, for changes** | Chosen. A script is strictly typed, so a missed type is a refusal, and no engine need start. |

## Settings

pgJDBC sends its machine's time zone unasked, and libpq its terminal's encoding. Refusing those would keep them out, so the port reports UTC and UTF-8 back, as it always has. Asked for in any other way, they are refused.

Scripts keep a lexer of their own, since stored texts must keep their meaning and Calcite reads them too. A new script is refused where the two would differ.

## The check

`checks/tables/drawn-conversations.py` found a difference from PostgreSQL 15 in 47 of 200 conversations with 0.5. After the fixes it found two more: the tag of `SHOW`, and `'1.5'::bigint`, which DuckDB rounds.
Then none of 10,000 differed. Of those, 8,085 ran alike to their end. Nearly all others ended at a refusal, most for reading a table after changing it.
