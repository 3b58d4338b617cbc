about: Ten times Lanternet's load, reached in four steps, for lab plan. It needs about 190 machines for nodes and 20 for load and consoles.
extends: lanternet.yaml
warm_up: 30
duration: 200
cluster: {probes_per_trio: 200, java_options: -Xmx3g}
probes:
  rows_per_second: 4000000
  binary: true
  hedge_ms: 150
  join_over: 20
  export_rows: 1
  ramp: {steps: 4, every: 40, factor: 2, by_rows: true}
data: {prefixes: 2000000}
routes: {rows_per_second: 5000, burst_rows_per_second: 75000, burst_every: 60}
consoles: {count: 1000}
expect: {checked_windows: 3}
