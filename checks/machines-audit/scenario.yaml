about: >
  For lab plan. Twelve sites on separate machines, through nine faults that come from outside. journal/machines-audit.md has
  their times. Only a whole trio's power loss (at 430) and a site that is cut off (520 to 550) are excused from the deadline.
  A machine is destroyed last (at 620), because making its replacement takes a time that can't be planned.
seed: 669827852
warm_up: 40
duration: 780
drain: 120
cluster: {sites: 12}
probes: {count: 1000, rows_per_second: 100000, naive_pct: 0, join_over: 25, export_rows: 2000000000}
data: {prefixes: 120000}
routes: {feeds: 5, rows_per_second: 500, burst_rows_per_second: 7500}
consoles: {count: 50, sites: 10}
expect: {on_time_except: [[428, 480], [518, 565]], checked_windows: 820, seen: [stale, late_window, resume]}
