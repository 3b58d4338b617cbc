about: Every node is killed just after a query is replaced, and one disk at each site comes back empty or old.
duration: 70
cluster: {cities: [ams, nyc, sin]}
probes: {count: 90, rows_per_second: 9000}
queries:
  run_time: [{name: fresh, versions: [q1, q5], at: 12, from: 11, until: 70}]
steps:
  - {at: 1, do: braid, run: query create fresh-1.sql}
  - {at: 8, do: copy_disk, nodes: sin-3}
  - {at: 20, do: braid, run: query replace fresh-2.sql}
  - {at: 20, do: kill, nodes: "ams-1,nyc-2", lasting: 3, disk: empty}
  - {at: 20, do: kill, nodes: sin-3, lasting: 3, disk: old}
  - {at: 20, do: kill, nodes: "ams-2,ams-3,nyc-1,nyc-3,sin-1,sin-2", lasting: 3}
  - {at: 50, do: braid, run: status, within: 30}
expect: {timed: false, seen: [resume, late_window]}
