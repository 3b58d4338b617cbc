about: >
  Fifty queries send hundreds of streams across the Atlantic. The cable is cut while every detour is capped, so that no
  one of them can carry all the streams.
warm_up: 35
duration: 55
cluster: {cities: [ams, nyc, sin, sao, syd, lon, sfo, fra, chi, mad, dal]}
# Steady probes, since the wait for a dead one would hide the delays that are measured here.
probes: {count: 220, rows_per_second: 20000, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
consoles: {count: 25, sites: 2}
queries: {generated: 47}
steps:
  - {at: 10.3, do: impair, lasting: 40, paths: {between: ["europe,north_america", "asia,south_america,oceania"], per_region_pair: true, mbit: 4, queue_ms: 250}}
  - {at: 20.3, do: impair, lasting: 20, paths: {between: [europe, north_america], cut: true}}
  - {at: 30, do: braid, run: routes, prints: "the direct path is silent"}
expect: {on_time_pct: 100, seen: [dropped_packets]}
phases:
  capped: {from: 11, until: 20}
  cut: {from: 20, until: 50, at_least: {detoured_streams: 500, relays: 6}, at_most: {busiest_relay_pct: 34, max_ms: 1000}}
