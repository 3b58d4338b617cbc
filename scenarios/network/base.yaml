about: >
  The cluster of this directory's scenarios, with no fault. Europe has all the consoles, and Oceania, 150 ms away, has two sites
  so that its replicas stay there. So every window needs the paths between the two. Asia and North America can relay.
duration: 30
cluster: {cities: [ams, lon, syd, akl, nyc, sin]}
# Steady probes, since the wait for a dead one would hide the delays that are measured here.
probes: {count: 60, site_skew: 0, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
consoles: {count: 4, sites: 2}
expect: {on_time_pct: 100}
