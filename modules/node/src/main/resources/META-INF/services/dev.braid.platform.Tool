dev.braid.node.NodeCommand
dev.braid.node.CheckDataCommand
