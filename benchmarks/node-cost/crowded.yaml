about: 900 batches of 10 rows a second for each of six nodes, from probes that send together and hedge blindly.
extends: light.yaml
cluster: {java_options: -Xmx768m -XX:ActiveProcessorCount=2}
probes: {count: 540, rows_per_second: 54000, batch_ms: 100}
consoles: {count: 6}
