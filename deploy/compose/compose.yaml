# One site of three nodes, to try Braid on one machine. They share its disk, so keep nothing here that you can't lose.
name: braid

x-braid: &braid
  build: {context: ../.., dockerfile: deploy/Containerfile}
  environment:
    BRAID_CLUSTER: /opt/braid/deploy/compose/cluster.yaml
    BRAID_JAVA_OPTS: -Xmx512m
    BRAID_TRIAL: "1"

x-node: &node
  <<: *braid
  init: true
  restart: unless-stopped
  depends_on:
    secret: {condition: service_completed_successfully}

services:
  secret:
    <<: *braid
    entrypoint: [sh, -c, "umask 077; test -s /run/braid/cluster.key || braid keygen >/run/braid/cluster.key"]
    volumes: ["secret:/run/braid"]
  ams-1:
    <<: *node
    command: node --cluster /opt/braid/deploy/compose/cluster.yaml --name ams-1 --data /var/lib/braid
    volumes: ["secret:/run/braid:ro", "ams-1:/var/lib/braid"]
    networks: {default: {ipv4_address: 172.29.25.11}}
    ports: ["127.0.0.1:8001:8001", "127.0.0.1:5433:5432"]
  ams-2:
    <<: *node
    command: node --cluster /opt/braid/deploy/compose/cluster.yaml --name ams-2 --data /var/lib/braid
    volumes: ["secret:/run/braid:ro", "ams-2:/var/lib/braid"]
    networks: {default: {ipv4_address: 172.29.25.12}}
    ports: ["127.0.0.1:8002:8001"]
  ams-3:
    <<: *node
    command: node --cluster /opt/braid/deploy/compose/cluster.yaml --name ams-3 --data /var/lib/braid
    volumes: ["secret:/run/braid:ro", "ams-3:/var/lib/braid"]
    networks: {default: {ipv4_address: 172.29.25.13}}
    ports: ["127.0.0.1:8003:8001"]

networks:
  default:
    ipam: {config: [{subnet: 172.29.25.0/24}]}

volumes: {secret: {}, ams-1: {}, ams-2: {}, ams-3: {}}
