about: >
  For lab plan, on 51 one-core machines. A slice of target.yaml: ams has 1,000 probes on five trios (20 times the median
  site), nyc two trios, and ten sites one. The load rises by a quarter every 24 s, from 2 to 6.1 million rows a second.
warm_up: 30
duration: 144
drain: 40
seed: 20270106
cluster: {cities: [ams, nyc, sin, syd, lon, sfo, tyo, akl, fra, chi, bom, per], probes_per_trio: 201, java_options: -Xms1g -Xmx3g}
probes:
  count: 1920
  rows_per_second: 6100000
  ramp: {steps: 6, every: 24, factor: 1.25, by_rows: true}
  site_skew: 1.6
  binary: true
  hedge_ms: 150
  naive_pct: 0
  join_over: 20
  export_rows: 1
data: {prefixes: 2000000}
routes: {feeds: 4, rows_per_second: 5000, burst_rows_per_second: 75000, burst_every: 60}
consoles: {count: 256, sites: 4}
expect: {checked_windows: 2}
