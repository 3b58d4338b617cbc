about: The scenario migration-faults with no naive probes, which hold their site's windows for the 3 s that they wait on a frozen node.
extends: migration-faults.yaml
probes: {naive_pct: 0}
