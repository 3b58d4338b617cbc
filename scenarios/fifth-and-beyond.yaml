about: >
  For lab plan. fifth.yaml with its faults from 130 s to 270 s. From 280 s the load rises by two fifths every 40 s, to 2.8 times the
  target's share.
extends: fifth.yaml
duration: 400
probes:
  export_at: [130, 165, 200]
  surges: [{at: 280, lasting: 40, factor: 1.4}, {at: 320, lasting: 40, factor: 2}, {at: 360, lasting: 40, factor: 2.8}]
