about: >
  A console site stops hearing the others, then is cut off both ways, and another console node restarts. The suspension is
  refused. Later a second cut, with no node in doubt elsewhere, is suspended, and a query is dropped meanwhile.
duration: 100
cluster: {cities: [ams, nyc, sin]}
probes: {count: 90, rows_per_second: 9000}
queries:
  scripts: {brief: "CREATE QUERY brief AS SELECT COUNT(*) AS sent FROM pings;"}
steps:
  - {at: 1, do: braid, run: query create brief.sql}
  - {at: 5.3, do: impair, lasting: 28, paths: {between: [sin, "*"], cut: true}}
  - {at: 8, do: kill, nodes: nyc-2, lasting: 1, disk: empty}
  - {at: 20, do: braid, run: site suspend sin --at ams-1, status: 2, prints: force, within: 8}
  - {at: 52.1, do: impair, lasting: 25, paths: {between: [sin, "*"], one_way: true, cut: true}}
  - {at: 60, do: braid, run: site suspend sin --at ams-1, within: 12}
  - {at: 62, do: braid, run: query drop brief --at ams-1, within: 10}
  - {at: 80, do: braid, run: site resume sin, within: 10}
expect: {timed: false, may_leave_out: [sin], seen: [stale, late_window, left_out]}
