secret_file: /run/braid/cluster.key
# The ports are published only on the machine's loopback address.
plaintext_http: true
sql: [../../examples/lanternet.sql]
sites:
  - name: ams
    region: europe
    streams: [measurements, route_changes]
    consoles: true
    nodes:
      - {name: ams-1, peer: "172.29.25.11:7001", http: "172.29.25.11:8001", postgres: "172.29.25.11:5432"}
      - {name: ams-2, peer: "172.29.25.12:7001", http: "172.29.25.12:8001"}
      - {name: ams-3, peer: "172.29.25.13:7001", http: "172.29.25.13:8001"}
