about: The scenario full-relays with half as much load again and the same limits, so that a relay does fill.
extends: ../../scenarios/network/full-relays.yaml
probes: {rows_per_second: 225000}
