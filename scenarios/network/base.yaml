about: >
  The cluster of this directory's scenarios, with no fault. Europe has all the consoles, and Oceania, 150 ms away, has two sites
  so that its replicas stay there. So every window needs the paths between the two. Asia and North America can relay.
duration: 30
cluster: {cities: [ams, lon, syd, akl, nyc, sin]}
probes: {count: 60, site_skew: 0}
consoles: {count: 4, sites: 2}
expect: {on_time_pct: 100}
