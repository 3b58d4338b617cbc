about: All nodes of the last release are killed under load, with a site suspended, and start again as the new one.
duration: 80
cluster: {cities: [ams, nyc, sin]}
probes: {count: 90, rows_per_second: 9000}
queries:
  run_time: [{name: fresh, versions: [q1, q5], at: 12, from: 11, until: 80}]
steps:
  - {at: 1, do: braid, run: query create fresh-1.sql}
  - {at: 10, do: braid, run: site suspend sin}
  - {at: 25.3, do: kill, nodes: "*", lasting: 2}
  - {at: 35, do: braid, run: site resume sin, within: 40}
  - {at: 55, do: braid, run: query replace fresh-2.sql, within: 30}
  - {at: 60, do: braid, run: status, within: 30}
expect: {timed: false, may_leave_out: [sin], seen: [resume, left_out]}
