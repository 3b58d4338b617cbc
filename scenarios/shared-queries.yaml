about: Queries join a shared job, change and leave it, and one node is killed. No window of the others may be late.
warm_up: 30
duration: 70
cluster: {cities: [ams, lon]}
probes: {count: 10, rows_per_second: 2000}
routes: {feeds: 1, rows_per_second: 100}
consoles: {count: 10, sites: 2}
queries:
  generated: 12
  run_time:
    - {name: steady, versions: [q2], at: 8, from: 8, until: 70}
    - {name: changing, versions: [q3, q4], at: 16, from: 16, until: 45}
steps:
  - {at: 1, do: braid, run: query create steady-1.sql}
  - {at: 9, do: braid, run: query create changing-1.sql}
  - {at: 12, do: braid, run: query explain changing, prints: It runs in shared-\d+ with steady, within: 20}
  - {at: 30, do: braid, run: query create changing-2.sql}
  - {at: 36, do: braid, run: query explain changing, prints: It runs in shared-\d+ with steady, within: 20}
  - {at: 52, do: braid, run: query drop changing}
  - {at: 58, do: kill, nodes: ams-2, lasting: 5}
