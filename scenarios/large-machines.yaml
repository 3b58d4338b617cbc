about: >
  For lab plan, on 12 machines of 8 cores, and one more in each region for load and consoles. Two fifths of target.yaml, with all 50 queries.
  The load reaches 8 million rows a second at 40 s. Faults come from outside: a power loss at 70 s, with a restart at 95 s, and an ocean cut from 125 to 145 s.
extends: target.yaml
warm_up: 40
duration: 160
drain: 40
cluster: {cities: [ams, nyc, sin, sao], probes_per_trio: 1000000, java_options: -Xms8g -Xmx16g}
probes:
  count: 16000
  rows_per_second: 8000000
  site_skew: 0.3
  spread_ms: 250
  naive_pct: 0
  join_over: 30
  ramp: {steps: 3, every: 20, factor: 1.6, by_rows: true}
  export_rows: 5000000
  export_at: [70, 95, 125]
routes: {feeds: 4, rows_per_second: 8000, burst_rows_per_second: 120000}
consoles: {count: 2000, sites: 4}
