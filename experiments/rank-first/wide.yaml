about: Lanternet's queries at a quarter of its load, on five continents with wide links.
duration: 25
probes: {rows_per_second: 100000, binary: true, churn: {die_pct: 0, drop_out_pct: 0, join_pct: 0}}
data: {prefixes: 120000}
expect: {checked_windows: 5, timed: false}
