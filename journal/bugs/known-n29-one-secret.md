# The secret grants everything, disks are plain, and an ingest token can name any source (not changed)

**Found by** a model, in a list of the manual's admissions. None of the three breaks a promise, and each cure is a feature.

- **One secret.** Every node holds rows, votes on the catalog and checks tokens offline, so whoever has a node's files can do what a node can. Separate signing keys would protect only the making of tokens. Recorded traffic would need a key exchange for each link, which the overlay's datagrams don't have.
- **Plain disks.** A node must restart unattended, so its key would lie beside its data. An encrypted volume does the same job.
- **Any source.** Relays and the agent send many sources' rows under one token, so names can't be bound to tokens by default. `--site` and `--stream` bound the harm.

[Security](../../docs/security.md) states all three.
