about: >
  For 45 s, 150,000 rows a second go to 8 million prefixes at random, most of them once. The main query's baseline grows far past the engine's
  fixed limits. It may be late meanwhile, and must be on time 30 s after.
extends: base.yaml
duration: 100
cluster: {java_options: -Xmx4g -XX:ActiveProcessorCount=2}
probes:
  count: 210
  rows_per_second: 157500
  groups:
    - {within: "*", pct: 95, does: leave, at: 45}
warm_up: 8
data: {prefixes: 8000000, zipf: 0.7}
expect: {on_time_except: [[0, 75]]}
