about: A busy site is off for 2 s. Its probes hedge blindly, and keep their backlog.
extends: light.yaml
warm_up: 12
duration: 40
cluster: {cities: [ams], java_options: -Xmx768m -XX:ActiveProcessorCount=2}
probes: {count: 1000, rows_per_second: 100000}
steps:
  - {at: 4, do: kill, nodes: ams, lasting: 2}
