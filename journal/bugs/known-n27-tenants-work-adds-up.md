# Tenants' work adds up (open; no fix is possible)

**Found by** an independent tester (a model), with `many-rules.py`: one customer's 10,000 rules put everyone's alerts 40 s behind on starved nodes.

**What changed.** The default quota fell to 2,000 rules. With that, `--starved` keeps every window under 0.5 s. It passes because one tenant may now do less, and not because a rule got cheaper.

**Why no fix is possible.** Tokens are made offline, so tenants have no bound. Each rule that is met owes a row in every window, so enough of them need more than a second of any cluster's time in each second.
Braid must then leave rows out, refuse a tenant within its quota because of others' rows, or be late. The first is a wrong answer, and the second tells one tenant of another and lets it shut that one out. So it is late, and says `stale`.
Cheaper rules would only move the limit.

**Tried.** Slicing the query, on three small nodes of one site. None of its stages can be sliced there, and the request gets 422. On a very busy machine, ten full tenants put the alerts 7 s behind in one run, and 52 s in another.

We tried no fix in code. These are the ways that we weighed:

- Skipping a costly tenant's rules in some windows gives wrong answers, and replicas would have to agree on a cost that only clocks show.
- A window has one frame, which holds every tenant's rows, so no tenant's part can leave before another's. A frame for each tenant would be another design.
- A limit on all tenants' rows together lets the first ones lock out the rest, and no fixed number fits all nodes.

So the operator who admits tenants must size for their quotas, as for probes. The open script `customers/many-tenants-delay-alerts` shows it.
