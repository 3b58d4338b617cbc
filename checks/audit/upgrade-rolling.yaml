about: Nodes of the last release are upgraded one at a time under load. Run it with the launcher beside this file.
duration: 170
cluster: {cities: [ams, nyc, sin]}
probes: {count: 90, rows_per_second: 9000}
queries:
  run_time: [{name: fresh, versions: [q1, q5], at: 12, from: 11, until: 170}]
steps:
  - {at: 1, do: braid, run: query create fresh-1.sql}
  - {at: 14, do: restart, nodes: "ams-1,nyc-1,sin-1,ams-2", after: "ok-to-stop ${node} --wait 60"}
  - {at: 15, do: braid, run: query replace fresh-2.sql, within: 30}
  - {at: 16, do: restart, nodes: "nyc-2,sin-2,ams-3,nyc-3,sin-3", after: "ok-to-stop ${node} --wait 60"}
  - {at: 17, do: braid, run: status, within: 40}
expect: {timed: false, seen: [resume]}
