package dev.braid.upgrade;

import java.io.IOException;
import java.nio.file.Path;

/** The part of the step for one kind of file. */
interface Conversion {
    /** Reads the directory and lists what is to change, or throws an {@link Obstacle}. It must write nothing. */
    void prepare(Path directory, Changes changes) throws IOException;
}
