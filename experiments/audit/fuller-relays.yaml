about: The scenario full-relays at 225,000 rows a second, with relays of 4 MB/s. It needs several idle cores.
extends: ../../scenarios/network/full-relays.yaml
cluster: {settings: {relay_mbit: 32}}
probes: {rows_per_second: 225000}
