about: Every node is restarted in turn under load, each as soon as Braid says that it may be. No window is late.
duration: 200
steps:
  - {at: 2, do: restart, nodes: "*", after: "ok-to-stop ${node} --wait 30"}
expect: {on_time_pct: 100, seen: [resume]}
