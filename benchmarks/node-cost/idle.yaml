about: Six nodes with next to nothing to do.
extends: light.yaml
probes: {count: 3, rows_per_second: 12, batch_ms: 1000}
routes: {feeds: 1, rows_per_second: 1, burst_every: 0}
consoles: {count: 1}
data: {prefixes: 2, loss_pct: 10}
