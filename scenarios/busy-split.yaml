about: >
  All 50 queries on nodes with one core each, at about 70% of what they hold. Both stages of the queries by prefix, which are not
  protected, are split, and the placer moves what it likes. No window of theirs may take over 1.5 s.
warm_up: 40
duration: 50
seed: 1
cluster: {cities: [ams, lon], cores_per_node: 1, java_options: -Xms1g -Xmx3g}
probes: {count: 100, rows_per_second: 1250000, site_skew: 0, binary: true, naive_pct: 0, hedge_ms: 150, export_rows: 0, export_at: [12]}
data: {prefixes: 2000000}
consoles: {count: 4, sites: 2, queries_each: 25}
queries: {generated: 47}
steps:
  - {at: 8, do: braid, run: query slice q1 2 --stage 1}
  - {at: 24, do: braid, run: query slice q1 2 --stage 2}
  - {at: 42, do: braid, run: query explain q1, prints: '(?s)europe +2/2.*all +2/2', never: catching up, within: 5}
phases:
  calm: {from: 0, until: 8, query: q1}
  splits: {from: 8, until: 50, query: q1, at_most: {max_ms: 1500}}
expect: {checked_windows: 1}
