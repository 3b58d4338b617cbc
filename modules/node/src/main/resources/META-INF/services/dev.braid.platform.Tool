dev.braid.node.NodeCommand
