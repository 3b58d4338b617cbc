about: >
  For lab plan. target.yaml, reached by a ramp: the load rises by half every 40 s, to 20 million rows a second at 120 s. Faults come
  from outside, from 180 s on.
extends: target.yaml
duration: 300
drain: 40
seed: 20270106
cluster: {java_options: -Xms1g -Xmx3g}
probes:
  ramp: {steps: 4, every: 40, factor: 1.5, by_rows: true}
  export_rows: 1
