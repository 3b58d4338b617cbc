about: >
  For lab plan. The slice at 70% of its capacity. Faults come from outside: one of the hot site's nodes loses power at 50 s,
  and the whole site is off for 2 s at 90 s. At 150 s the load rises to twice the capacity for 15 s.
extends: slice.yaml
duration: 250
probes:
  rows_per_second: 3400000
  ramp: {steps: 1, every: 0, factor: 1, by_rows: false}
  surges: [{at: 150, lasting: 15, factor: 2.9}]
expect: {on_time_except: [[89, 112], [150, 225]]}
