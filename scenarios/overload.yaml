about: >
  One trio whose load rises far past its capacity for 20 s. It must go on saving at its full speed, and be on time again when the
  backlog is gone. The rates suit nodes on about a core each; scale rows_per_second to about half of what the trio can take.
warm_up: 25
duration: 90
drain: 90
cluster: {sites: 1, java_options: -Xms1g -Xmx1g -XX:ActiveProcessorCount=1}
network: {emulated: false}
probes:
  count: 400
  rows_per_second: 400000
  surges: [{at: 10, lasting: 20, factor: 4}]
  spread_ms: 250
  hedge_ms: 150
  naive_pct: 0
  join_over: 15
  export_rows: 1
data: {prefixes: 120000}
routes: {feeds: 1, burst_every: 0}
consoles: {count: 1, sites: 1, queries_each: 1}
queries: {lanternet: [anomalies]}
phases:
  before: {from: 0, until: 10}
  overload: {from: 14, until: 30}
  after: {from: 80, until: 90, at_most: {max_ms: 2000}}
expect: {on_time_except: [[9, 80]], checked_windows: 2, tolerance_ms: 1000}
