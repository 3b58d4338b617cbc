# Where the documents of 0.5 disagreed

An independent reader (a model) listed 35 places where the manual promised less than the brief, or one page contradicted another. The numbers are from that list. These judgements are model-labelled, and made by reading.

## Pages that disagreed

| | What Braid does | Stated in |
| --- | --- | --- |
| D15, late sources | The manual's conditions hold. A newcomer at a slow trio is fixed, and the other cases are known issues. | [Guarantees](../docs/guarantees.md#late-rows) |
| D16, half of the sources | Each trio counts its own, since it hears no others. Asking the site's other trios would make each wait on their faults too. | [HTTP](../docs/http.md#how-long-a-site-waits) |
| D17, busy nodes | A queue delays a window by its length. A refusal is no queue: after two, a source that declared a failover time has kept its word, and must be awaited. | The same |
| D18, three numbers | `rejected` has the first 10,000, which bounds a receipt, and `saved` counts the rest. A binary batch's text has a length of 16 bits; 65,536 is the limit on computed texts. A default trio is the first three nodes unless they share hosts needlessly. | HTTP, [SQL](../docs/sql.md), [the cluster file](../docs/configuration.md) |
| D19, `missing_sources` | It counts the sources whose rows this window would have had. `LAGGED` and `LATEST` read none of that second. | HTTP |
| D20, syncs | One round | [Ingest](../docs/internals/ingest.md) |
| D21, a restart beside a dead member | The fence comes after 10 s of silence, or 1 s after a crash, and takes a moment to finish. | Ingest |
| D22, a second disk | Only a cleared `ingest-history-incomplete` promises it. The changelog's line is about a warning that came without cause. | Guarantees |
| D23, late rows in tables | The wrong counts are fixed. `HAVING` and its kin are a known issue. | SQL |
| D24, a mend's skipped windows | A known issue | Guarantees |
| D27, tenants' limits | Each has its own 10,000 rows and 4 MiB. A window must also fit in a node's memory, so past 12 MiB in all the largest are cut, and each is told by its own `more_rows`. | SQL |
| D30, protected queries | Size pauses or slows one, and never stops it. A function that exhausts the heap stops any query, since it would end each node in turn. | [Operations](../docs/operations.md#when-a-query-stops) |
| D32, quotas | `rows` bounds one tenant's work. | [Security](../docs/security.md#tenants) |
| D25, D26, D28, D29, D31, D33, D34 | One page was wrong in each, and abd5c526 corrected it. | |
| D35, old data | All of it opens, and the region that 0.4 suspended is fixed. The changelog's steps concern queries. | [Changelog](../CHANGELOG.md) |

## Less than the brief

| | Verdict |
| --- | --- |
| D1, D3 | The interface asks for late rows. Only an operator or the query itself leaves a site out, and each window says so. One-off SQL now counts those rows. A cut result says how much is missing. |
| D2 | The disagreement with no force is fixed. See [the limits that no design removes](what-cannot-be-promised.md). |
| D4 | Expired or lost input can't be computed again. A console gets 410, never a silent gap. |
| D5 | Two disks are past the brief's one copy. `retention_size` is the operator's word, and questions now name what it cut. |
| D6, D7, D8 | Waits are in the README's known issues. [The figures](figures-0.6.md) are new. Capacity was not worked on. |
| D9 | The interface goes by the hand-over. A node that stands still can send nothing, so the console and the Java client judge by their own clocks too. |
| D10, D12 | Fixed |
| D11 | The agent's doubles are in the known issues where they remain. |
| D13 | Known issues, where they remain |
| D14 | The interface asks for that wait. |
