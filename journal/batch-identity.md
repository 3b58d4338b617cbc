# Knowing a request again, whichever columns a node knew

## The problem

A batch's key was the digest of its encoded rows, and fields that were no columns were dropped. So both depended on the catalog that a node had just then.
A cut-off site acknowledged a new column's values and stored nulls. The same bytes, sent again across `ADD COLUMN`, counted twice as one-offs and got 409 with a span.
An export's line that was posted back was saved anew if the trio had stamped it, or a relay had brought it.

## Values

| Option | Why, or why not |
| --- | --- |
| `ALTER` answers once every ingest node knows | Among 1,000 machines one is always down, and a paused node wakes with the old catalog anyway. |
| Refuse rows with unknown fields while cut off | The manual allows such fields, and a node can't know that it is behind. |
| Keep them by name (chosen) | A reader takes a column that the batch lacks from these fields, by the columns of its own plan, so all replicas agree. |

The price is room in the log for fields that nobody reads: their JSON text and two bytes each.

## Identity

The first plan was one identity for every batch: a hash of its named values, in any order, as the key. It fails twice.

- It costs a hash for each row on the hot path, and the keys of stored batches would no longer match their resends.
- **Equal keys must mean equal bytes.** Which rows are good depends on the columns: `"errors": "many"` is harmless until `errors` is a number, and a row with
  an unknown field that lacks a column is taken for a misspelling only until that field is a column. Two members that parse one request at once would store different rows under one key, and replicas would disagree.

So the key stays the digest of the bytes, and the batches that one request can become are *rivals*, of which the [dispute](overlapping-batches.md) keeps one.

| Request | Its rivals | How the loser's sender is answered |
| --- | --- | --- |
| Only the stream's first columns | As before. Every node makes the same bytes, which are those of 0.4. It pays nothing. | |
| A span, and a value in any other field | Whatever overlaps it | By the winner's receipt, if both carry the same digest of the body, or else have the same rows under the present columns |
| A one-off, likewise | The batches with the same digest of the rows as they were sent, bad ones too | By the winner's receipt |

"Any other field" is the same at every node, since a field is either unknown or an added column. A node that lacks a column of either batch answers 503, not 409.
If the winner has another number of rows, the receipt gives that one.

An export's line names its stored batch in `saved_as`. A node trusts that only after finding every row of the line in that batch, since a user may have edited the line.
The same check serves for the digests that 0.3 and 0.4 would have given a one-off. A label says whether its batch is from before 0.5, and only then are the fields that were dropped left out of the comparison.
That replaced the window from which one-offs were sorted, and with it the race at that window.

A one-off with no good row gets 400. A batch with a span can't: a 4xx saves nothing, and its site would wait for that time.

## Columns that come after the request

Two holes were left, both because a resend was read only with the present columns. A keyed request of 0.4 has an id from the columns of that time. And a value that a later column can't hold
takes its row out of the resend, or all its rows.

| Option | Why, or why not |
| --- | --- |
| A digest of the rows as sent, for batches with a span too | It hashes every value of every batch that has an added column or a relayed source. |
| Take an unfit value for a null | It would change what new batches save, in silence. |
| A span: all its good rows are in the stored batch, which has no more others than were rejected (chosen) | Nothing that this request could save is lost by the answer, and it costs a count. |
| A one-off: read it again with each earlier set of columns (chosen) | That gives exactly what 0.3 and 0.4 stored, and replaces a projection that missed rejected rows. Only one-offs with values in added columns pay, for up to 32 MiB of rereading. |

A one-off with no good row now asks the trio for an earlier receipt before it gets 400. A reordered span with a row that the *earlier* columns rejected still gets 409, rightly: that row is good now, and was never saved.
