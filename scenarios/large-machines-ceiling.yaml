about: For lab plan. The machines of large-machines.yaml, with no fault. The load rises by 30% every 25 s, from 6.2 to 30 million rows a second.
extends: large-machines.yaml
duration: 175
probes:
  rows_per_second: 29700000
  ramp: {steps: 7, every: 25, factor: 1.3, by_rows: true}
  export_rows: 1
  export_at: []
