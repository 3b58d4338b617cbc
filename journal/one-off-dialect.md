# One-off SQL as PostgreSQL answers it

Questions went to DuckDB nearly as they were written, with a few patches on their text, and each tester found new differences: a loss of 0.75% was 0, `0.005` beside a sum became `0.01`,
and a `SELECT` found no row where a `DELETE` removed two. The rule is now that an answer equals PostgreSQL's on the same rows, or is refused.

## Where to decide

| Option | Verdict |
| --- | --- |
| Check DuckDB's bound plan against a list | This was the plan. But a check can only refuse, and what it would have to refuse is ordinary: every ratio of sums, and every order of addresses. Not built. |
| That, with rewrites of DuckDB's parse tree | A rewrite needs types, which the tree lacks. The tree has also lost what matters, such as `extract` against `date_part`. Not built. |
| Calcite, or another library's parser | Its types and precedence would be a third dialect to compare. Not built. |
| **Parse and type the question ourselves, and write DuckDB's SQL** | Chosen. What isn't in the grammar or in `functions.txt` has no translation, so the list can't be bypassed, and the engine is left no name or cast to choose. |

It costs about 4,900 lines, and removes about 600: the probes for parameters' types, most patches on the text, and the divider's cases for aliases, stars and dotted calls.
The divider and the check for gaps still work on DuckDB's tree, now of the translation. Questions about the catalog stay DuckDB's, since drivers use so much syntax there and no server has the same rows.

## Numerics

PostgreSQL gives a quotient a number of places that depends on the values. As a double, it would be wrong at a threshold such as `>= 0.005`, and when a half is rounded. No one `DECIMAL` holds both 1/100,000 and a sum of 10^18.
So a numeric whose values share a scale is a `DECIMAL(38, s)`, and any other is text, with arithmetic in Java. That text is summed natively in three parts, so its sums still run at the sites.

A call into Java took about 0.8 µs a row with text and 0.2 µs with doubles, against 5 ns for the engine's own product, on a busy machine. So floats stay native, and the `floor(extract(epoch …) / N)` of every Grafana panel has a native path.
Addresses stay text, so an equality still skips files, but their order and containment call Java.

## The order of addresses

That call made the top 20 of `HistorySpeed`'s 52 million rows take 21 to 41 s, if a prefix so much as broke ties. DuckDB computes every key of an order for every row, and its filter from the rows so far only skips whole groups.
These are CPU-seconds for a sixth of those rows, on a busy machine, with the engine's JVM options.

| Option | CPU | Verdict |
| --- | --- | --- |
| Order the text, as 0.6 did | 0.18 | The floor, and not PostgreSQL's order |
| Call Java for each row | 10.4, and that with the optimising compiler | The regression |
| A key in SQL, for IPv4 alone | 1.7 to 2.0 | Splitting text is slow. |
| `rank()` by the leading keys first | 2.8 | It sorts all rows. |
| Find the twentieth leading key in a subquery, and filter by it | 0.13 | Not built. It reads a stream twice, and gains nothing if the address leads or the first key has few values. |
| **Call Java once for each run of equal arguments** | 1.2 to 1.4 | Files are sorted by their keys, and runs are found in the vectors' slots. It also serves containment: 7.0 to 1.1. |
| **And an IPv4 key of 12 bytes, no regular expression, one call to write a vector** | 0.75 to 0.9 | Chosen |
| And read each text through its pointer | 0.8 to 0.9 | No gain here, and a fifth for numerics. Dropped, since it is unsafe. |
| And the optimising compiler | 2.1 at first, then 0.5 | Every new engine would pay for it. |

The 52 million rows now take 1.8 to 2.1 s, and 1.6 to 2.0 if the prefix leads. **That is still slower than 0.6,** which takes 0.5 to 0.6 s and 0.1 s on the same cores: the order of texts lets it skip most groups. Rows in no order gain nothing. 4,000 drawn questions had no wrong answer.
In a later run, at e9a47be9, the two took 1.9 and 2.0 s at first and about 20 ms when asked again. Equal questions now share an answer, so only the first of `HistorySpeed`'s repeats now times such a question.

My first version left all but the first row of each run null, since the driver starts a vector with no valid rows. The top 20 came out the same, and only a count beside it showed that.

## Wrong guesses

- The first checks in macros called DuckDB's `error()`. It is volatile, so windows' keys and quantiles refused it: 12 of 253 ordinary questions. They now call a Java function that throws.
- `family(NULL)` gave 4, `hash(NULL)` a number, and `date_part('epoch', interval)` differed in its last bit. The generator found each.
- An independent tester (a model) wrote 1,411 questions by hand. A constant in a `ROLLUP` was not null in its total, and a `ROLLUP` in a lateral subquery failed the engine. The generator draws neither; both are refused now.
- The generator also blamed Braid for `-0`, which Braid never stores, and for `arg_min`, whose stand-in in PostgreSQL relied on the order of rows. Both were the generator's faults.

## The generator

`checks/history/drawn-questions.py` asks six real nodes and PostgreSQL 15 through libpq, and compares names, types and values. `ordinary.py` was written before any question ran, and no form has left it since.
Its author had just written the list, though, so it says little about what other people will miss. The other class draws from all that PostgreSQL has for these types.

| Questions, seed | Ordinary: equal, refused | Others: equal, refused | Both refuse | Only Braid answers | Wrong |
| --- | --- | --- | --- | --- | --- |
| 6,000, 101 | 2,957, 11 | 2,199, 220 | 601 | 12 | 0 |
| 20,000, 102 | 9,995, 44 | 7,157, 775 | 1,984 | 45 | 0 |

Two kinds of refusal were added after the second run began: NaN from a deviation, and grouping sets in a correlated subquery.
The ordinary refusals were all `EXCEPT` or `INTERSECT` of numerics with different places, or of intervals. Only Braid answers where a float underflows or PostgreSQL's own steps overflow, a time is before 4713 BC,
a failing value isn't needed, or PostgreSQL finds no function for the types. Of 400 drawn conditions in a `DELETE`, 237 removed PostgreSQL's rows, and the rest were refused.

At 7e0386d6, of 447 questions 213 differed, most of them first in a column's name or type, and 62 of 191 ordinary ones were refused.

## Windows that were cut or partial

Files had the notes all along. But a window with no rows has no line in Parquet, so partial spans first came from the catalog. That forgot them with their version, and never knew those that a reader takes over from its input.
A file's footer now lists them. The catalog still speaks for the files of 0.6.
The stored `more_rows` was the sum over all tenants. Refusing on that would have let one tenant stop another's sums, so each row now stores its own tenant's. Files of 0.6 have the sum, and err towards refusing.

## Leads

| Lead | Outcome |
| --- | --- |
| Parameters of `quantile_cont`, `round`, `date_part` and `$1 * INTERVAL` were described wrongly; a `smallint` overflowed; `<> ALL` of a null array; NaN in an array; `'10'::numeric` | Ended by the translation, and tested |
| A date gained a time in a text column | Refused |
| Joined gzip files that were cut in a header loaded as whole | Refused: the file must end with its last part's size |
| `COUNT(*)` beside `MAX(window_end)` is 0 between tumbling windows | Not wrong: those seconds have no rows, as the manual says |

## Texts and addresses

Files hold `VARCHAR`, `INET` and `CIDR` alike. A result's column that changed among them was text only while the catalog had both versions. After that an equality passed over old values that were no addresses.
Refusing such a replacement would miss a column that one version drops and the next brings back. A kind in each file's shape would leave every file of a departed version unknown.
So a version that leaves the catalog hands its kinds on, as it does its left-out sites. Nothing says what the versions had that left under 0.6.

## A node that is cut off

It answered from the past of a query that may have been dropped, made again or given another tenant column. It now needs the catalog's majority, unless the query gave it a window in the last two seconds: a version that has ended gives none.
An answer with `ends_at` is spared too, since it says how old its knowledge is, as a stale console does. So a cut-off site loses reports on global queries, and keeps its dashboards, its raw rows and the queries that still run there. Asking the majority every time would have cost each question a round trip, and all of them while that is down.
