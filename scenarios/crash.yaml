about: One node at a time is killed, and comes back with its own disk, an empty one and an old one.
duration: 55
steps:
  - {at: 2, do: copy_disk, nodes: sin-3}
  - {at: 5.3, do: kill, nodes: ams-1, lasting: 6}
  - {at: 20.6, do: kill, nodes: nyc-2, lasting: 6, disk: empty}
  - {at: 36.9, do: kill, nodes: sin-3, lasting: 6, disk: old}
expect: {seen: [resume]}
