# Heads-ups, at the sender

## The problem

In 0.6 a shipped sender declared 500 ms with every batch, and 2.5 s after one slow receipt. On 390 machines, five probes that died
after such a receipt each held every query for 3 s. With a lease, whatever a sender declares is what its death costs, so it has to declare 0
and ask for time only while it is alive and waiting. The site's side is in [the ingest manual](../docs/internals/ingest.md).

## When to ask

All of this was weighed on paper, and then checked against a model of the site's deadline in `HeadsUpTest`.

| Option | Why not |
| --- | --- |
| Once the source has made the window's last batch. It needs no wall clock. | A source that sends once a second makes that batch up to 1 s after the window's end. The site has by then given up on the one before. |
| At the window's end, whenever a receipt is overdue | At a slow site every source asks at every window. One that dies between the window's end and its own last batch has asked for 2.5 s, for a batch that doesn't exist. With cuts spread over 250 ms, that is an eighth of all deaths. |
| Whenever any receipt is overdue, needed or not | Three of four heads-ups would be for a window that has all its batches. |
| 500 ms at a time, renewed while the source lives | A death would cost at most 1 s even behind a backlog, but a saturated site would get several requests more from each source in each second. |
| **With the last batch, or 250 ms after the window's end if that comes first** | Chosen. A site never gives up sooner than half a grace after that. |

A source that dies with batches that it has not yet sent still costs what it had asked for. That takes receipts of over a second.

A heads-up is sent once for each window, and again if the time that it needs rises. That replaced the rule that a longer declaration binds only once a
later batch has a receipt: the first slow receipt now lengthens the hedge at once.

"Once" compares with the last window told, and not with the newest. Otherwise a clock that had been an hour fast would leave its source without heads-ups for an hour.

A sender with one address sends none. A proxy could take the heads-up to the same silent node as the batch. A sender whose uplink is known to be
full still declares 5 s with the batch, since its heads-up would queue behind it.

## A refusal for the clock

A node can't tell a hedge that the network held up from a source that waited and sent again, so a 422 for a batch that is ahead can only speak for its own
request. The senders now keep the nodes that may still hold a request: one that is open, timed out, broke off, or got 429 or 503. The batch is reported as
refused only when there are none. A later refusal from the same node clears it. A connection that was never made adds none, so a dead node delays nothing.

The same wait for every refusal would have let one frozen node hold back a plain 400. The others don't turn into a yes with time.

A sender forgets its doubts when it ends. Its next run can then set a batch aside that an old request saves. Sending that file again counts once.

## Whom to tell

The first version told every node but the one that had the batch. The site's model showed that this is too few for a sender with two addresses, whose next batch may go to the one
node that was told. So at least two are.
