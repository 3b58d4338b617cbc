package dev.braid.replica;

import dev.braid.platform.Disk;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** A Java function inside which this node has died so often that its callers must not just run again. */
public record SuspectFunction(String name, int deaths) {
    /** In the data directory. It is written anew before each start. */
    public static final String FILE = "suspect-functions";

    public static final int DEATHS_TO_PAUSE = 3;

    /** One more after the pause, or a function that crashes on this machine alone would do so for ever. */
    public static final int DEATHS_TO_STOP = DEATHS_TO_PAUSE + 1;

    public static byte[] encode(List<SuspectFunction> suspects) {
        return suspects.stream()
                .map(suspect -> suspect.name + " " + suspect.deaths)
                .collect(Collectors.joining("\n"))
                .getBytes(StandardCharsets.UTF_8);
    }

    static List<SuspectFunction> read(Disk disk) {
        return CrashNote.pairsIn(disk, FILE).stream()
                .filter(pair -> pair.get(1).matches("[0-9]"))
                .map(pair -> new SuspectFunction(pair.get(0), Integer.parseInt(pair.get(1))))
                .toList();
    }

    Failure failure() {
        Failure pause = Failure.suspicion(name);
        return deaths < DEATHS_TO_STOP ? pause : Failure.broken(pause.reason());
    }
}
