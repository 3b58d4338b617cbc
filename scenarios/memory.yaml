about: >
  At Lanternet's rate, a node with a replica of Europe's stage is frozen for 5 minutes. Live heaps are measured beforehand,
  when it is 30 s and 5 minutes behind, and as it catches up. The frozen node is a member of the catalog and another member
  is dead, so the placer can't replace the replica: it really is that far behind when it wakes.
warm_up: 50
duration: 350
cluster: {cities: [ams, lon, nyc]}
probes: {count: 600, rows_per_second: 400000, naive_pct: 0, binary: true}
data: {prefixes: 120000}
routes: {rows_per_second: 500, burst_every: 0}
steps:
  - {at: 0, do: braid, run: status, prints: 'agreed by lon-3, nyc-3, ams-3', within: 5}
  - {at: 2, do: kill, nodes: lon-3, lasting: 340}
  - {at: 16, do: braid, run: query explain anomalies, prints: 'europe +1/1 +ams-3'}
  - {at: 20, do: measure_heap}
  - {at: 26, do: pause, nodes: ams-3, lasting: 300}
  - {at: 56, do: measure_heap}
  - {at: 320, do: measure_heap}
  - {at: 327, do: measure_heap}
  - {at: 336, do: measure_heap}
expect: {checked_windows: 20}
