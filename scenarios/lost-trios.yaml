about: >
  A region has 30 trios, and half a million rows a second over two million prefixes. One of its sites is cut off, and then another loses power.
  Its stage of anomalies must go on without fetching its history again. It needs 105 processes.
warm_up: 50
duration: 24
cluster: {cities: [ams, syd, akl, per, mel, bne, wlg], probes_per_trio: 10, java_options: -Xmx1g -XX:ActiveProcessorCount=1}
probes: {count: 350, rows_per_second: 580000, site_skew: 0, binary: true, hedge_ms: 150, naive_pct: 0, join_over: 10, export_rows: 100000, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 2000000}
routes: {feeds: 2}
consoles: {count: 4, sites: 2}
queries: {leave_out_after: 2 s}
steps:
  - {at: 4.3, do: impair, lasting: 20, paths: {between: [wlg, "*"], cut: true}}
  - {at: 14.3, do: kill, nodes: bne, lasting: 10}
phases:
  calm: {from: 0, until: 4}
  cut: {from: 4, until: 14, at_most: {max_ms: 3500, slowest_p99_ms: 3500}}
  killed: {from: 14, until: 24, at_most: {max_ms: 3500, slowest_p99_ms: 3500}}
expect: {on_time_except: [[4, 8], [14, 18]], checked_windows: 11, may_leave_out: [wlg, bne], seen: [left_out]}
