about: >
  For lab plan, on 390 one-core machines and about 120 cores for load and consoles. half.yaml with 5 million prefixes, at 9.6 million
  rows a second from 90 s on. Faults come from outside, from 150 to 270 s. Then it offers 12, 15 and 20 million for 35 s each, and 9.6 again.
extends: half.yaml
duration: 415
seed: 20270110
probes:
  export_at: [155, 195, 235]
  surges:
    - {at: 280, lasting: 35, factor: 1.25}
    - {at: 315, lasting: 35, factor: 1.5625}
    - {at: 350, lasting: 35, factor: 2.0833}
data: {prefixes: 5000000}
