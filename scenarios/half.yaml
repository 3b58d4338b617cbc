about: >
  For lab plan, on 390 one-core machines and about 90 cores for load and consoles. Nearly half of target.yaml, with its load for each
  machine and all 50 queries. The load rises by half every 30 s, to 9.6 million rows a second at 90 s. Faults come from outside, from 130 s on.
extends: fifth.yaml
duration: 270
cluster: {sites: 120}
probes:
  count: 19200
  rows_per_second: 9600000
  export_at: [130, 165, 200]
routes: {feeds: 12, rows_per_second: 9600, burst_rows_per_second: 144000}
consoles: {count: 2400, sites: 12}
