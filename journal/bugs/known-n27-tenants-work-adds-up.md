# Tenants' work adds up (open)

**Found by** an independent tester (a model), with `many-rules.py`: one customer's 10,000 rules put everyone's alerts 40 s behind on starved nodes.

**What changed.** The default quota fell to 2,000 rules. With that, `--starved` keeps every window under 0.5 s. It passes because one tenant may now do less, and not because a rule got cheaper.

**Why the sum stays open.** We tried no fix in code. These are the ways that we weighed:

- Skipping a costly tenant's rules in some windows gives wrong answers, and replicas would have to agree on a cost that only clocks show.
- A window has one frame, which holds every tenant's rows, so no tenant's part can leave before another's. A frame for each tenant would be another design.
- A limit on all tenants' rows together lets the first ones lock out the rest, and no fixed number fits all nodes.

So the operator who admits tenants must size for their quotas, as for probes. The open script `customers/many-tenants-delay-alerts` shows it.
