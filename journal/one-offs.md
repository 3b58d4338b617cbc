# One-off requests

## The problem

A request with no `from` and `until` was turned into an ordinary batch that spanned just its rows. That went wrong in three ways.

| Seen | Cause |
| --- | --- |
| 100 equal requests, 20 at a time, each got `saved: 1`, and 14 counted | Those stamped in one millisecond had one digest. |
| With different rows, 86 got 409 | They overlapped in that millisecond. |
| Four of ten batches of 100,000 routes were late, and so was every row through a node with a slow clock | The gateway stamped before parsing, by its own clock. |

## Counting each once

A one-off now has an id in its bytes, and the log files it under one nameless source that is never awaited and overlaps nothing. A
name of its own for each request would have needed no rule, but the roster holds 100,000 names for ten minutes.

The trio member stamps it, by the site's clock, at the moment when it stores it. The copies can still miss the window, if it ends a
few milliseconds later. A late batch counts nowhere, and the seal makes that final, so the member stamps it again. Restamping
replaces the first column and leaves the other bytes alone. The late try stays in the log and is left out of exports.

## Retrying

Two tries of one request may reach two members, and get different stamps. We considered four ways to count only one.

| Option | Verdict |
| --- | --- |
| A table of keys at each node | Wrong as soon as the retry goes to another node, which is when retries happen. |
| The client gives the time | Safe, and has always worked, but a retry can then be late. |
| A Paxos instance for each key | A second kind of agreement, with its own storage, merging and expiry. |
| **Let the seals decide** | Chosen. |

A member stamps a keyed request only for the first unsealed window, and only if no earlier seal holds it. Seals are decided in order and
never change, so at most one holds it. Within a window every member makes the same bytes. The batch's key in the seal is a function of the
request's id and the window, so a member finds the keys of the last five minutes by reading seals alone, and only when a keyed request comes.

Our first stamp for these was the window's start. An announcement with no key followed by a withdrawal with one would then have been in the
wrong order. So it is the window's last millisecond, and the receipt waits for the seal. That costs a keyed request up to a second.
