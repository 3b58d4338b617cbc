# Tenants

## The problem

Any read token read every result, so no customer could be given one. Access was a line at the top of each handler, such as `require(READ).requireAllSites()`.
A handler that forgot its second half was open to limited tokens, and nothing would have noticed.

## Where access is decided

| Option | Verdict |
| --- | --- |
| One more check in each handler | No. The default would stay open. |
| Filter every reply on its way out | No. A filter must understand each reply's shape, error texts too, and parse each window for each connection. |
| **A token is let in only for a named `Right`** | Chosen. There is no call that admits without one, and a right is closed to limited tokens unless it names their scope. The control API lists the nine routes that a tenant may call. |

`TenantsTest` walks every call in `openapi.yaml` with a tenant's token, and that file must list every call. So a new call that serves tenants fails a test until someone says that it should.

Leaks that were not rows, found by reading each reply:

- A query's text may name customers, and the reason why it stopped may quote a value. Tenants get neither.
- Changes to one table are saved together, and one's failure was the answer to all, text included. Each request now has its own outcome.
- A node waits 2 s for a table that it hasn't heard of, but would have refused a hidden one at once. Tenants get no wait.
- A `DELETE` could read fixed tables and call functions. A tenant's is planned on its table's definition alone, and run over a copy of its own rows.
- Release 0.4 ignores bytes after a token's last field, so it would have read a tenant's token as a full one. Such tokens are signed with a key that it doesn't derive.

## How a tenant gets its rows

| Option | Verdict |
| --- | --- |
| Parse the window for each connection | No. 400 connections at a node, times 1 MB, is 400 MB of JSON a second. |
| Sort the result by tenant | No. It would change the order that analysts get, against the query's `ORDER BY`. |
| **Store where each tenant's rows lie** | Chosen. The runs of bytes are found once, off the loop, and stored with the window. A connection copies its own. With `ORDER BY customer` each tenant has one run. |

Limits apply to each tenant, but the frame still has to cross the network. Cutting the whole in its order would let the first tenants take everything. So the largest are cut to an equal share, and a small tenant never loses a row to a large one.
Producers no longer cut such a result early, since they would have to say whose rows they had dropped. That costs bytes only when a tenant is over its limit.

## Two tenants, one key

If the key lacks the tenant column, an `INSERT` must not replace another's row. I checked that against the table as read, and thought the race was narrow. Two requests sent together to two nodes both got 200 in 30 tries of 30.

| Option | Verdict |
| --- | --- |
| Refuse such tables | No. One owner for each prefix is the natural table. |
| Read again after saving | No. The first writer may have checked before the second lands. |
| Make the trio's rule on overlapping batches a compare-and-swap | Right, but any two writes would conflict, so a far node would starve. |
| **Save a claim, read again, then insert** | Chosen. Each side writes before it reads, so at least one sees the other. Only writes of the same key conflict. A claim is a deletion that loses to everything, so stages and compaction need no new case. |

A node that dies between the two steps blocks that key to other tenants for 45 s. At first admins claimed nothing, so that loads stayed one step. A tenant that had just read could then overwrite an admin's row, which no order of the two allows.
Giving a tenant's row the least possible number would need the order of deleted keys, which a read doesn't have. So admins claim too, in such tables only, and wait for a tenant that they see.

## Quotas

- **Work is counted in processor time,** on the thread that does it. My first idea was the time from request to answer. That charges a tenant for waiting behind another, and for round trips that cost nothing.
- **A request's place is held until its work ends,** not until its client leaves. Otherwise hanging up would be a way to fill the queues. It is taken before the body is read, so slow uploads can't fill the room that probes' batches need.
- **A tenant's connection is trusted only while it counts against the quota.** A trusted one is never closed to make room, so idle ones could have shut probes out.
- **A tenant's `DELETE` only compares.** A self-join of 10,000 rows is 100 million pairs, and others' changes wait meanwhile. Charging afterwards would be too late. I first refused only subqueries, taking the rest for linear.
  An independent test stalled a node's changes for 19 s with 16 rows of 60,000 characters and five patterns of 10,000. The rule is now on the tokens, since the planner works out constant expressions too.
- **Questions that were let in are stopped once the quota is spent.** With a check on entry alone, eight at once took 49 s against a quota of 10 s.
- **Rows are counted when they are inserted,** from the table as read. An exact count would need one node in charge, which tables avoid. So large insertions [claim their room](rules-as-rows.md#three-ways-around-that-quota).
