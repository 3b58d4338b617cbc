package dev.braid.client;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** For files that must outlast a power loss. */
public final class Directories {
    private Directories() {}

    /** Syncing a file doesn't sync its name. Windows can't open a directory, so there it is left to the file system. */
    public static void syncNames(Path directory) throws IOException {
        if (!directory.getFileSystem().supportedFileAttributeViews().contains("posix")) return;
        try (var channel = FileChannel.open(directory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
