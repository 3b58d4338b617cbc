about: >
  The ocean is capped near its traffic, behind a short queue that overflows. Repair symbols would make that worse. Later it loses
  5% at random, which they cure.
extends: base.yaml
duration: 75
probes: {rows_per_second: 40000}
data: {prefixes: 100000}
steps:
  - {at: 12, do: impair, lasting: 25, paths: {between: [oceania, europe], times_usual: 1.5, queue_ms: 50}}
  - {at: 45, do: impair, lasting: 30, paths: {between: [oceania, europe], loss_pct: 5}}
phases:
  calm: {from: 2, until: 12}
  onset: {from: 12, until: 20, cable: oceania>europe, at_most: {traffic_ratio: 1.5}}
  capped: {from: 12, until: 37, cable: oceania>europe, at_least: {dropped_packets: 50}, at_most: {repaired_pct: 1, traffic_ratio: 1.1}}
  random_loss: {from: 50, until: 75, cable: oceania>europe, at_least: {repaired_pct: 1, traffic_ratio: 1.1}}
