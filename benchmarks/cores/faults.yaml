about: >
  One trio under enough load for client loops, which start, end after most probes have left, and lose their node to a kill, a pause and an
  empty disk meanwhile. It needs about twelve cores.
warm_up: 20
duration: 75
drain: 120
cluster: {sites: 1, java_options: -Xmx3g -XX:ActiveProcessorCount=4}
network: {emulated: false}
probes:
  count: 4000
  rows_per_second: 2400000
  spread_ms: 250
  join_over: 12
  hedge_ms: 150
  groups:
    - {within: "*", pct: 45, does: leave, at: 48}
    - {within: "*", pct: 45, does: leave, at: 50}
    - {within: "*", pct: 1, does: die, at: 4}
    - {within: "*", pct: 2, does: fall_silent, at: 14, lasting: 8}
data: {prefixes: 120000}
consoles: {count: 6, sites: 1}
steps:
  - {at: 5, do: pause, nodes: ams-1, lasting: 2}
  - {at: 16, do: kill, nodes: ams-2, lasting: 2}
  - {at: 34, do: kill, nodes: ams-3, lasting: 2, disk: empty}
expect: {timed: false}
