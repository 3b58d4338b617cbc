about: >
  A trio whose probes hedge blindly stands still for 2 s, and later is off for 2 s. Give its nodes two cores together, with --cpus,
  and scale the probes to 70% of what it holds.
warm_up: 25
duration: 65
drain: 20
cluster: {sites: 1, java_options: -Xms1g -Xmx1g -XX:ActiveProcessorCount=1}
network: {emulated: false}
probes:
  count: 2200
  rows_per_second: 220000
  spread_ms: 250
  blind_pct: 100
  naive_pct: 0
  join_over: 18
  export_rows: 1
  churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}
data: {prefixes: 120000}
routes: {feeds: 1, burst_every: 0}
consoles: {count: 3, sites: 1, queries_each: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 8, do: pause, nodes: ams, lasting: 2}
  - {at: 30, do: kill, nodes: ams, lasting: 2}
phases:
  calm: {from: 0, until: 7}
  paused: {from: 7, until: 15}
  resumed: {from: 15, until: 29}
  restarted: {from: 29, until: 42}
  catching_up: {from: 42, until: 52}
  after: {from: 52, until: 65}
expect: {on_time_except: [[7, 15], [29, 52]], checked_windows: 2}
