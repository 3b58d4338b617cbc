about: The scenario full-relays at 225,000 rows a second, with relays that together can carry only a twentieth more than that needs. It needs several idle cores.
extends: ../../scenarios/network/full-relays.yaml
cluster: {settings: {relay_mbit: 14}}
probes: {rows_per_second: 225000}
