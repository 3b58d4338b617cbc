about: As probes.yaml, but a tenth of the probes declare no failover time. Those that die hold results for their lease of 10 s, and no longer.
extends: probes.yaml
probes: {naive_pct: 10}
phases:
  held: {from: 11, until: 23, at_most: {max_ms: 11000}}
expect: {on_time_except: [[11, 23]]}
