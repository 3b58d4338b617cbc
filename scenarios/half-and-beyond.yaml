about: >
  For lab plan, on 390 one-core machines and about 120 cores for load and consoles. half.yaml with 5 million prefixes, at 9.6 million
  rows a second from 90 s on. Faults come from outside, from 150 to 270 s. Then it offers 12 and 15 million for 35 s each, 20 million
  from 350 to 455 s, with more faults from 390 s on, and 9.6 again.
extends: half.yaml
duration: 475
seed: 20270110
cluster:
  settings: {peak: {rows_per_second: 20000000, queries: [anomalies, q1]}}
probes:
  export_at: [200, 425]
  churn: {die_pct: 1.15, drop_out_pct: 2.3, join_pct: 1.15}
  surges:
    - {at: 280, lasting: 35, factor: 1.25}
    - {at: 315, lasting: 35, factor: 1.5625}
    - {at: 350, lasting: 105, factor: 2.0833}
data: {prefixes: 5000000}
