package dev.braid.upgrade;

import dev.braid.replica.store.Checkpoints;
import dev.braid.wire.WireReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Up to 0.2 a replica had one checkpoint, in a file without its window in the name. That stays until the replica goes. */
final class CheckpointConversion implements Conversion {
    @Override
    public void prepare(Path directory, Changes changes) throws IOException {
        if (!Files.isDirectory(directory.resolve("replica"))) return;
        try (var replicas = Files.list(directory.resolve("replica"))) {
            for (Path replica : replicas.toList()) {
                if (!(StoredValue.read(replica.resolve("checkpoint")) instanceof byte[] record)) continue;
                var in = new WireReader(record);
                if (in.u8() != 1) continue;
                var checkpoint = new Checkpoints.Checkpoint(in.varint(), in.raw(in.remaining()));
                changes.files.put(checkpoint.nameIn("replica/" + replica.getFileName()), checkpoint.toFile());
            }
        }
    }
}
