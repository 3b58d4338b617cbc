package dev.braid.platform;

import dev.braid.wire.Formats;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The releases on a machine: the one that runs, and a <i>standby</i> process of another, which can take its place. Call it on the node's loop. */
public interface Releases {
    /** For a node that shares its process. */
    Releases NONE = new Releases() {};

    /** Sent by ordinal. */
    enum Stage {
        PREPARING,
        /** It has checked the node's data, and is warm. */
        READY,
        REFUSED
    }

    /**
     * @param formats known once it has been ready
     * @param notes what it would do to queries, or why it refuses
     */
    record Standby(String version, Stage stage, @Nullable Formats formats, List<String> notes) {
        public static Standby preparing(String version) {
            return new Standby(version, Stage.PREPARING, null, List.of());
        }

        public Standby checkingAgain() {
            return new Standby(version, Stage.PREPARING, formats, notes);
        }

        public static Standby refused(String version, String reason) {
            return new Standby(version, Stage.REFUSED, null, List.of(reason));
        }
    }

    /** A version becomes part of a path, so it has no slash. */
    static boolean isVersion(String text) {
        return text.matches("[0-9][0-9A-Za-z.+-]{0,39}");
    }

    default String version() {
        return Release.VERSION;
    }

    default Formats formats() {
        return Formats.OWN;
    }

    /** What the process before this one named in {@link #handOver}. Empty after any other start. */
    default Set<String> inherited() {
        return Set.of();
    }

    /** Starts a standby of a release that an operator has staged, in place of any other. */
    default void prepare(String version) {}

    /** Has a ready standby check the data again, which takes it far less time than a start. */
    default void checkAgain() {}

    /** Null if none has been started, or it was dismissed. */
    default @Nullable Standby standby() {
        return null;
    }

    default void dismiss() {}

    /**
     * Ends this process as a kill would, and has the ready standby go on with the same files and ports.
     *
     * @param merged the parts of this node whose disk lacks nothing that they have promised
     */
    default void handOver(Set<String> merged) {}
}
