about: >
  For lab plan. The slice with all 50 queries, at 2 million rows a second from 60 s on, which is 70% of what it holds. Faults come from
  outside: an operator splits two stages at 110 s, and a node with a region replica loses power at 150 s. From 200 s the load rises until it fails.
extends: slice-fifty.yaml
duration: 290
probes:
  rows_per_second: 2000000
  ramp: {steps: 3, every: 30, factor: 1.43, by_rows: true}
  surges: [{at: 200, lasting: 30, factor: 1.43}, {at: 230, lasting: 30, factor: 1.75}, {at: 260, lasting: 30, factor: 2.1}]
