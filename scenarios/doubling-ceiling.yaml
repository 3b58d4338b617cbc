about: Finds what the nodes of doubling.yaml hold. The load rises by a fifth every 12 s, from 2.7 to 8 million rows a second.
warm_up: 35
duration: 84
seed: 1
cluster: {cities: [ams, lon, fra, mad], cores_per_node: 1, java_options: -Xms1g -Xmx3g}
probes:
  count: 200
  rows_per_second: 8000000
  ramp: {steps: 7, every: 12, factor: 1.2, by_rows: true}
  site_skew: 0
  binary: true
  naive_pct: 0
  hedge_ms: 150
  export_rows: 0
data: {prefixes: 2000000}
consoles: {count: 4, sites: 2, queries_each: 25}
queries: {generated: 47}
phases:
  step1: {from: 0, until: 12, query: q1}
  step2: {from: 12, until: 24, query: q1}
  step3: {from: 24, until: 36, query: q1}
  step4: {from: 36, until: 48, query: q1}
  step5: {from: 48, until: 60, query: q1}
  step6: {from: 60, until: 72, query: q1}
  step7: {from: 72, until: 84, query: q1}
expect: {timed: false, checked_windows: 1}
