about: The same on wide links, with a third of all packets lost, so that the ranking is not sparse.
extends: wide.yaml
data: {loss_pct: 33}
