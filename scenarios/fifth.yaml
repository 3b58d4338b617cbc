about: >
  For lab plan, on 159 one-core machines and about 50 cores for load and consoles. A fifth of target.yaml, with its load for each
  machine and all 50 queries. The load rises by half every 30 s, to 3.9 million rows a second at 90 s. Faults come from outside,
  from 180 s on.
extends: target.yaml
duration: 360
drain: 40
seed: 20270106
cluster: {sites: 49, java_options: -Xms1g -Xmx3g}
probes:
  count: 7800
  rows_per_second: 3900000
  ramp: {steps: 4, every: 30, factor: 1.5, by_rows: true}
  export_rows: 1000000
  export_at: [180, 220, 250]
routes: {feeds: 5, rows_per_second: 3900, burst_rows_per_second: 58500}
consoles: {count: 975, sites: 5}
