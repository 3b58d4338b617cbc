about: >
  A site with a route feed is lost, so anomalies waits, and Europe's standby feed starts. The phases show the cores that this takes.
  It limits no figure.
warm_up: 65
duration: 25
cluster: {cities: [ams, nyc, lon, chi, mad], java_options: -Xmx1g -XX:ActiveProcessorCount=1}
probes: {count: 100, rows_per_second: 900000, site_skew: 0.3, binary: true, hedge_ms: 150, naive_pct: 0, join_over: 15, export_rows: 100000, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 2000000}
routes: {feeds: 5}
consoles: {count: 4, sites: 2}
queries: {lanternet: [anomalies]}
steps:
  - {at: 5.3, do: impair, lasting: 16, paths: {between: [chi, "*"], cut: true}}
phases:
  calm: {from: 0, until: 5}
  feeds: {from: 9, until: 15}
  after: {from: 15, until: 21}
expect: {tolerance_ms: 1500, on_time_except: [[5, 25]], checked_windows: 2}
