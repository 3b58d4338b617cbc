about: >
  For lab plan. Eight sites on separate machines lose power in the middle of splits, a creation, a replacement, two drops and a fence.
  The faults come from outside, at fixed times that journal/machines-audit.md lists, and witness.py gives the commands. Only faults that
  take two or more members of a trio are excused from the deadline, until 20 s after the nodes are started again.
seed: 856328733
warm_up: 40
duration: 315
drain: 90
cluster: {cities: [ams, nyc, sin, syd, lon, chi, tyo, fra]}
probes: {count: 400, rows_per_second: 40000, naive_pct: 0, binary_pct: 50, join_over: 25, export_rows: 2000000000}
data: {prefixes: 120000}
routes: {feeds: 4, rows_per_second: 500, burst_rows_per_second: 7500}
consoles: {count: 24, sites: 8, queries_each: 7}
queries:
  generated: 4
  run_time:
    - {name: steady, versions: [q2], at: 0, from: -10, until: 315}
    - {name: leaving, versions: [q1], at: 0, from: -10, until: 172}
    - {name: changing, versions: [q3, q4], at: 140, from: 118, until: 272}
  scripts:
    newest: >
      CREATE QUERY newest AS
      WITH counts AS (SELECT MAX(ts) AS ts, prefix, COUNT(*) AS n, MAX(origin_as) AS origin FROM route_changes GROUP BY prefix)
      SELECT COUNT(*) AS prefixes, SUM(n) AS changes, SUM(origin) AS origins FROM LATEST(TABLE counts, DESCRIPTOR(ts), DESCRIPTOR(prefix));
expect: {on_time_except: [[173, 201], [208, 257], [273, 299]], checked_windows: 355, seen: [stale, late_window, resume]}
