# Rules as rows

## The problem

1,000 customers want 30,000 rules, and a cluster takes 200 queries. So a rule is a row, and `examples/customers.sql` is one query. That puts all customers in one job, where one's rules could stop everyone's alerts.

## The shape of the query

| Choice | Why |
| --- | --- |
| Paths are first summed for each distinct watched prefix, and rules join those by equality | A direct `rule CONTAINS path` would let 10,000 rules on one short prefix make a billion pairs, and stop the query. Now a rule costs one pair for each region. |
| Holdings are checked only for rules in trouble | That is about one in twenty. Routing rules are checked first, since a busy block can have thousands of routes. |
| An alert is a sliding group over the last 31 s of "the rule was met" | It opens when the group is new, and closes in the group's last second. So it needs no recursion and no table that grows with old rules' names. The price is that a row doesn't say since when it is open. |
| One query, with the columns `opened` and `closed` | A query with a table shares no stages, so a second one for changes would double the cost. |

My first draft was right and wasteful. On 15 nodes at 400,000 rows/s, on a busy machine, it took the cluster from 1.88 to 2.67 cores, and from 14 to 29 Mbit/s between regions. Its plan showed why:

- A query that listed each customer's prefixes sent and stored 750 kB in every second, at every console node. Tables now have `tenant_access = 'read'`, and that query is gone.
- Every watched path went to a global stage, only to meet the rules there. The planner took a side for small only if the other side didn't read it too. Keyed tables now always count as small.
- The condition that picks a reading every 15 s was moved to the sites, as a second scan with frames of its own. The script now keeps it above the aggregate.
- The planner probed the small table of rules with the whole routing table in each second. A `LEFT JOIN` fixes the order; the planner has no sizes to go by.

Together the first three left 22 Mbit/s. I did not time them one by one.

## A changed rule

A tenant's `INSERT` must count its rows, and did so by fetching the whole table. From another continent that was three round trips for the open windows, three or more for 30,000 rows, and then a save that was late by then. All tenants at a node waited in one line.

| Option | Verdict |
| --- | --- |
| A copy of the table at each node | No. Changes at any one node are rare, so the copy would be cold. |
| Forward the whole request to a member of the table trio | No. If that member dies, the outcome is open, and asking another may apply it twice. |
| **Forward only the read** | Chosen. It can be repeated at any member, and the write stays as it was. One round trip brings the tenant's own rows and changes. Members keep the table cut by tenant for 10 s, and each tenant has a line of its own. |

With five changes a second on that busy machine, `from_window` began 2.2 s after sending at the median and 6.0 s at the 99th percentile, and 17 s under faults. With this change alone it was 1.1 s, 2.2 s and 4.6 s.

Single faults still took it to 2.8 s. `TenantChangeTest` shows the same in the simulator: seven sites, each member of the table trio killed in turn, and then each cable to it cut. Of 4,400 changes on four geographies:

| | Over 2 s | Worst while a member dies, ms | Median with no fault, ms |
| --- | --- | --- | --- |
| Ask the next member after 0.5 s | 35 | 2,399 | 740 |
| The same, and aim the save at the window in which it will land | 33 | 2,415 | 810 |
| Ask all three at once, and aim | 10 | 1,853 | 810 |
| The same, and a member runs up to four readings at once | 7 | 1,926 | 800 |
| **The same without aiming,** and with the table cut up again before the old cut is too old | 9 | 1,882 | 730 |

I dropped aiming, since the counts were alike, and that was a mistake. A trace of the slow changes showed what the counts hid. In the second after a cut, the read takes 1.3 to 1.6 s.
The save then went to a window that was already over, the next try missed too, and the third skipped a whole window. A try now goes to the trio's present window, as far as the node can tell, and a further one 250 ms ahead of it, and then 750.

| 6,600 changes on six geographies | Over 2 s | Worst, ms | Median, ms |
| --- | --- | --- | --- |
| Before | 19 | 3,827 | 795 to 820 |
| After | 16 | 2,462 | 791 to 819 |

All 16 were sent within a second of a cut. Their request and then its answer probably each wait for a detour of their own. The next step is for the overlay to answer by the relay that a message came through.

## Against the targets

[The figures](../docs/performance.md#customers) are of fb4d2cfb. The lab called one run without rules invalid, since it lagged by 0.7 s itself.

- **CPU:** the rules added 7, 4 and 3%. An earlier commit gave 22 to 26% in one run, and I can't say which change made the difference. Both sides are measured 30 s after the start, so both include compiling.
  The query's site stage is the same as that of `anomalies`, and runs apart only because the query reads a table.
- **Delay:** the slowest of 30 windows of `anomalies` changed by -360, -12 and +7 ms. So few give no 99th percentile.
- **Faults:** in one run all queries took 3.3 to 3.5 s, three seconds after the cable healed. That is not traced, but it is also when the first node is killed, which is the likelier cause.
  On 15 nodes of a busy machine, `anomalies` alone once took 3.6 s. Its logs show two faults that overlapped: the first victim took 12 s to replay 59 windows, and its twin was killed 8 s into that.
  Two tries with 60 nodes there were invalid, since the machine had no CPU left.
- **`from_window`:** within 2 s while nothing fails. Under faults the 99th percentiles were 1.7, 1.7 and 2.8 s, and the worst 1.9, 3.3 and 4.9 s. So real nodes did not confirm the simulator's gain against the one earlier run.
  Those runs were before saves were aimed. On 15 nodes of a busy machine, at 40,000 rows/s, the worst was 4.0 and 1.95 s in two runs before, and 2.01 s in one after. Alerts took at worst 1.7, 2.1 and 1.8 s, and all 1,011,541 windows were right.
- **Still open:** each open alert is a row in every window, so 2,000 of them are about 30 GB a day at each console node.

## One tenant's share of the work

With three small nodes on one core, one customer's 10,000 rules that were all met put everyone's alerts 41 s behind within 70 s (`many-rules.py --starved`).

| Option | Verdict |
| --- | --- |
| Charge a tenant the query's CPU time, and skip its rows beyond that | No. Replicas would skip different rows. |
| Count each tenant's rows through the operators, and cut them off | Replicas would agree, but an outage is just when all of a customer's rules are met, and its alerts would be wrong. |
| **Give each rule a bounded cost, and refuse rules beyond a quota** | Chosen. The refusal comes with the `INSERT`, where it can be clear. |

The cost was not bounded: each routing rule went through every route of its /16 or /32. Routes are now fetched once for each block, and a rule meets only its prefix's two commonest origins.
[`RuleCost`](../benchmarks/customers/RuleCost.java), with 4,000 rules that are met in five regions, 256 routes in a block, and short and long names, in ms a window on a busy machine:

| Rules | Before | After |
| --- | --- | --- |
| `origin`, all on one prefix | 58, 109 | 20, 26 |
| `origin`, each on its own | 54, 54 | 27, 27 |
| `loss`, each on its own, which didn't change | 30, 86 | 32, 77 |

I expected that to rescue the starved nodes, and it didn't: 40 s behind. The rest is linear, at up to 20 µs a rule with a flat profile. So the default quota was simply too large, at a third of
all 1,000 customers' rules. It is now 2,000.

### Three ways around that quota

I took a met rule for what is dear. It costs 7 to 10 µs, or twice that with long names, and its profile is flat. What was dear were three things that multiplied it.

| A tenant could | Cost | Now |
| --- | --- | --- |
| Nest its rules, even on addresses that it doesn't hold. Each path was added to every rule around it. | 2,000 rules added 210 ms a window, over 330,000 paths in five regions | A path is added to the longest prefix alone, which passes its sums on: 37 to 60 ms. Most of that is one look-up for each path, which all tenants share, and each region does its own. |
| Rename its rules in every second. An alert outlives its rule by 30 s, and a deleted key by ten minutes. | By arithmetic, 62,000 alerts and over a million keys | It may insert its quota and 500 rows more in any 10 s. |
| Fill its quota at every node at once | The quota times the nodes, for good | An insertion of over 10 rows first [claims](tenants.md#two-tenants-one-key) its keys, and counts the others' claims. |

Both counts come from the table's own log, whose last 10 s each change already reads. So they hold over all nodes and through restarts, and the query never drops a row. A bucket of tokens at each node would have been simpler, and as many times too large as there are nodes.
Claims cost two more round trips, so a change of a few rows has none, and those can pass the quota by 10 rows a node. Checking holdings before summing would not have helped against a customer that holds a /8.

On three real nodes, `renamed-rules.py` had five of 97 full loads taken in a minute. At most 8,000 alerts were open, and the slowest window took 425 ms. The three loads that raced were all refused.

Nothing bounds the sum over tenants. A quota on the whole table would let the first tenants shut the others out, so that is left to whoever gives out tokens.

## Alertmanager

Rows became alerts on the node's loop, with two sorted maps each, and at most 1,000 fired. They are now only recognised in each window, on a thread of their own, and built when they are posted.
A tenant gets no more places than are left for the others, so one that renames its rules in each second can't fill the room.

On three nodes with a real Alertmanager, 8,000 rules of 1,000 customers fired at once, 500 of them muted. The loss paused for 23 s, and a node was killed. Each of the 7,500 notified once, within 5.2 s of the first lost packet, and resolved once.
