about: >
  For lab plan. Eight sites on separate machines lose power in the middle of a split, a change of shared stages and a fence.
  The faults come from outside, and journal/machines-audit.md has their times. Only those that take two or more members of a
  trio are excused from the deadline.
seed: 417730291
warm_up: 40
duration: 410
drain: 120
cluster: {cities: [ams, nyc, sin, syd, lon, chi, tyo, fra]}
probes: {count: 400, rows_per_second: 40000, naive_pct: 0, binary_pct: 50, join_over: 25, export_rows: 2000000000}
data: {prefixes: 120000}
routes: {feeds: 4, rows_per_second: 500, burst_rows_per_second: 7500}
consoles: {count: 24, sites: 8, queries_each: 7}
queries:
  generated: 4
  run_time:
    - {name: steady, versions: [q2], at: 9, from: 9, until: 410}
    - {name: changing, versions: [q3, q4], at: 140, from: 139, until: 208}
expect: {on_time_except: [[213, 245], [263, 350], [358, 410]], checked_windows: 450, seen: [stale, late_window, resume]}
