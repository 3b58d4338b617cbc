dev.braid.sink.SinkCommand
