about: >
  Among 60 sites, one is cut off, one is killed beside a further node, three go one after another, and then the placer's. Fifty queries leave them out
  by themselves, and take them back. It needs 180 processes.
warm_up: 50
duration: 175
cluster: {sites: 60, ready_within: 300}
probes: {count: 600, rows_per_second: 20000, naive_pct: 0, binary: true, join_over: 25}
routes: {feeds: 5}
consoles: {count: 30, sites: 6, queries_each: 10}
queries: {generated: 47, leave_out_after: 2 s}
steps:
  - {at: 10.3, do: impair, lasting: 15, paths: {between: [bne, "*"], cut: true}}
  - {at: 35.3, do: kill, nodes: sel, lasting: 25}
  - {at: 48.3, do: kill, nodes: tyo-2, lasting: 8}
  - {at: 75.3, do: impair, lasting: 20, paths: {between: [waw, "*"], cut: true}}
  - {at: 77.6, do: kill, nodes: sea, lasting: 18}
  - {at: 80.9, do: impair, lasting: 15, paths: {between: [lim, "*"], cut: true}}
  # The first of the catalog's members, and so the placer, is sel2-3.
  - {at: 150.3, do: kill, nodes: sel2, lasting: 14}
phases:
  calm: {from: 0, until: 10}
  cut: {from: 10, until: 15, at_most: {max_ms: 3500, slowest_p99_ms: 3500}}
  out: {from: 15, until: 35}
  killed: {from: 35, until: 40, at_most: {max_ms: 3500, slowest_p99_ms: 3500}}
  further_fault: {from: 40, until: 75}
  three: {from: 75, until: 88, at_most: {max_ms: 6000, slowest_p99_ms: 6000}}
  returns: {from: 88, until: 149}
  placer: {from: 149, until: 157, at_most: {max_ms: 6000, slowest_p99_ms: 6000}}
  after: {from: 157, until: 175}
expect:
  on_time_except: [[10, 15], [35, 40], [75, 88], [149, 157]]
  checked_windows: 165
  may_leave_out: [bne, sel, waw, sea, lim, sel2]
  seen: [left_out]
