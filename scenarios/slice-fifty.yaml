about: For lab plan. The slice with all 50 queries. The load rises by 43% every 40 s, from 480,000 to 2.9 million rows a second.
extends: slice.yaml
duration: 240
probes:
  rows_per_second: 2870000
  ramp: {steps: 6, every: 40, factor: 1.43, by_rows: true}
queries: {generated: 47}
