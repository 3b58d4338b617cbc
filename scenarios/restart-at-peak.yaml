about: A busy trio is killed, and is back 2 s later to a backlog, with cold compilers. Run it on three or four cores.
warm_up: 20
duration: 40
cluster: {sites: 1, java_options: -Xms1g -Xmx1g -XX:ActiveProcessorCount=1}
network: {emulated: false}
probes: {count: 200, rows_per_second: 500000, binary: true, hedge_ms: 150, naive_pct: 0, join_over: 10, export_rows: 1}
data: {prefixes: 200000}
routes: {feeds: 1}
consoles: {count: 3, sites: 1}
steps:
  - {at: 15, do: kill, nodes: ams, lasting: 2}
expect: {on_time_except: [[14, 35]], checked_windows: 2}
