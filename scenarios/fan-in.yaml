about: >
  One region has 18 trios, so its stages read them in groups. Members of the trios freeze and die, a link between two sites is cut,
  and for a while frames are too large to be combined. No window may be late.
warm_up: 40
duration: 80
cluster: {cities: [ams, lon, fra, mad, sto, waw], probes_per_trio: 11}
probes:
  count: 180
  rows_per_second: 9000
  surges: [{at: 55, lasting: 8, factor: 10}]
  site_skew: 0
  naive_pct: 0
consoles: {count: 6, sites: 2}
queries: {generated: 14}
steps:
  - {at: 3.1, do: pause, nodes: "fra-1,mad-2,sto-3,waw-1", lasting: 8}
  - {at: 20.6, do: kill, nodes: "fra-2,mad-3,sto-1,waw-2", lasting: 8}
  - {at: 40.9, do: impair, paths: {between: [fra, "mad,sto,waw"], cut: true}, lasting: 8}
expect: {on_time_pct: 100, checked_windows: 80}
