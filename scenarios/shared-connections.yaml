about: >
  A site's probes share a few WebSockets, as those of one relay would. One node is killed and another paused, each with
  hundreds of batches unanswered. No probe may get a late row through that.
warm_up: 10
duration: 36
cluster: {cities: [ams, nyc]}
probes: {count: 600, rows_per_second: 60000, shared: true, binary_pct: 30, naive_pct: 0}
consoles: {count: 4, sites: 1}
queries: {lanternet: [anomalies]}
steps:
  - {at: 4, do: kill, nodes: ams-1, lasting: 4}
  - {at: 22, do: pause, nodes: ams-2, lasting: 6}
