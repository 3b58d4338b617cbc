about: The same, with 0.4 Mbit/s between each pair of regions.
extends: wide.yaml
steps:
  - {at: 0, do: impair, paths: {between: ["*", "*"], per_region_pair: true, mbit: 0.4, queue_ms: 250}}
