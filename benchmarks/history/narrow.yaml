about: Large questions about raw rows cross cables of 4 Mbit/s, and live windows stay on time.
warm_up: 40
duration: 120
cluster: {sites: 5}
probes: {count: 100, rows_per_second: 10000, naive_pct: 0, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
consoles: {count: 10, sites: 5}
queries:
  scripts: {keep: "ALTER STREAM measurements SET (retention = '1 d');"}
steps:
  - {at: -35, do: braid, run: query create --streams keep.sql}
  - {at: -10, do: impair, paths: {between: ['*', '*'], mbit: 4, per_region_pair: true}, lasting: 130}
  - {at: 30, do: braid, run: 'sql SELECT(count(DISTINCT(hash(ts,target))))FROM"measurements"', within: 80, prints: '[0-9]{6}'}
