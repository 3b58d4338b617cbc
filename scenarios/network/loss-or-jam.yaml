about: >
  Every path between regions loses 5% at random, which repair symbols cure. Later the ocean is capped near its traffic, behind a
  short queue that overflows, and repair would make that worse.
extends: base.yaml
duration: 75
probes: {rows_per_second: 40000}
data: {prefixes: 100000}
steps:
  - {at: 10, do: impair, lasting: 20, paths: {between: ["*", "*"], per_region_pair: true, loss_pct: 5}}
  - {at: 50, do: impair, lasting: 25, paths: {between: [oceania, europe], mbit: 2, queue_ms: 50}}
phases:
  calm: {from: 0, until: 10}
  random_loss: {from: 15, until: 30, at_least: {repaired_pct: 1, traffic_ratio: 1.1}}
  calm_again: {from: 42, until: 50}
  capped: {from: 50, until: 75, at_most: {repaired_pct: 1, traffic_ratio: 1.1}}
