about: >
  The faults of two-relays, large-packets and bursts at once, with no limit on any delay, so that CI can run it on a busy machine.
  They never end, and leave one way from Oceania to Europe's consoles: through Asia and then North America. So every window
  comes, and is exact, only if the overlay gives up a path that still passes its probes, and finds those two relays.
warm_up: 5
duration: 10
drain: 300
cluster: {cities: [ams, syd, nyc, sin]}
probes: {count: 8, rows_per_second: 800, site_skew: 0, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
consoles: {count: 2, sites: 1}
steps:
  - {at: 1, do: impair, paths: {between: [oceania, europe], largest_packet: 120}}
  - {at: 1, do: impair, paths: {between: [oceania, north_america], cut: true}}
  - {at: 1, do: impair, paths: {between: [europe, asia], cut: true}}
  - {at: 1, do: impair, paths: {between: [asia, north_america], loss_pct: 5, burst_ms: 100}}
expect: {timed: false, seen: [dropped_packets]}
