about: >
  For lab plan, on 390 one-core machines and about 160 cores for load and consoles. half.yaml with 5 million prefixes, at 20 million
  rows a second from 30 s on. Faults come from outside, from 120 s on.
extends: half.yaml
duration: 300
seed: 20270113
cluster:
  settings: {peak: {rows_per_second: 20000000, queries: [anomalies, q1]}}
probes:
  rows_per_second: 20000000
  ramp: {steps: 3, every: 15, factor: 2, by_rows: true}
  export_at: [128, 175, 240]
data: {prefixes: 5000000}
consoles: {shared: true}
