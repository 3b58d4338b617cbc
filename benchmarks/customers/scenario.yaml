about: Lanternet's load at 20 sites. Customers connect at 30 s and then change rules, and single faults follow.
extends: ../../scenarios/lanternet.yaml
warm_up: 60
duration: 100
cluster: {sites: 20, java_options: -Xmx768m -XX:ActiveProcessorCount=2}
probes: {export_rows: 100000, join_over: 15}
steps:
  - {at: 60.3, do: impair, paths: {between: [europe, north_america], cut: true}, lasting: 8}
expect: {checked_windows: 2}
