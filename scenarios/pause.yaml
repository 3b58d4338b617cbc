about: >
  Each node of a site is frozen in turn, and no window is late. All probes hedge, since one that waits 3 s for a frozen node
  holds its window back as long.
duration: 50
probes: {naive_pct: 0}
steps:
  - {at: 3.1, do: pause, nodes: ams-2, lasting: 8}
  - {at: 18.6, do: pause, nodes: ams-1, lasting: 8}
  - {at: 33.9, do: pause, nodes: ams-3, lasting: 8}
expect: {on_time_pct: 100, seen: [resume]}
