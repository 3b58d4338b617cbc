about: One trio takes 400,000 rows a second, in JSON batches of 25, and keeps them as Parquet. With `--set steps=[]` it keeps nothing.
warm_up: 50
duration: 60
cluster: {sites: 1, java_options: -Xmx768m -XX:ActiveProcessorCount=2}
network: {emulated: false}
probes: {count: 4000, rows_per_second: 400000, join_over: 20, naive_pct: 0, export_rows: 400000, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 120000}
routes: {feeds: 1}
consoles: {count: 2, sites: 1, queries_each: 1}
queries:
  lanternet: [anomalies]
  scripts: {keep: "ALTER STREAM measurements SET (retention = '30 d');"}
steps: [{at: -45, do: braid, run: query create --streams keep.sql}]
expect: {checked_windows: 5}
