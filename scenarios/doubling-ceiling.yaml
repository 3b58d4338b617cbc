about: Finds what the nodes of doubling.yaml hold. The load rises by a fifth every 12 s, from 2.7 to 8 million rows a second.
extends: doubling.yaml
warm_up: 35
duration: 84
drain: 5
probes:
  rows_per_second: 8000000
  surges: []
  ramp: {steps: 7, every: 12, factor: 1.2, by_rows: true}
steps: []
phases:
  before: {from: 0, until: 12}
  doubled: {from: 48, until: 60}
  x1.2: {from: 12, until: 24}
  x1.4: {from: 24, until: 36}
  x1.7: {from: 36, until: 48}
  x2.5: {from: 60, until: 72}
  x3: {from: 72, until: 84}
expect: {timed: false, checked_windows: 0}
