about: The same overload, from probes that hedge after a fixed time and ignore Retry-After.
extends: overload.yaml
probes: {blind_pct: 100}
