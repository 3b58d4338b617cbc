about: Among 60 sites, some are cut off or lose power, and 50 queries leave them out by themselves. It needs 180 processes.
warm_up: 75
duration: 200
cluster: {sites: 60}
probes: {count: 600, rows_per_second: 30000, naive_pct: 0, binary: true, join_over: 25}
routes: {feeds: 5}
consoles: {count: 24, sites: 6, queries_each: 10}
queries: {generated: 47, leave_out_after: 2 s}
