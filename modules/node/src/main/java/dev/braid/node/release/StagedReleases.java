package dev.braid.node.release;

import dev.braid.platform.Releases;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The installed release, and those that an operator has unpacked into its folder {@code releases}. Whoever can write there can change the
 * node's program anyway, and a request can name nothing else.
 */
public final class StagedReleases implements Releases {
    private record Started(Process process, HandoverFiles files, CompletableFuture<Keeper> keeper) {}

    private final Path installed = Path.of(
            Objects.requireNonNullElse(System.getenv("BRAID_INSTALLED"), System.getProperty("braid.home", ".")));
    private final List<String> arguments;
    private final @Nullable Set<String> inherited;
    private @Nullable Standby standby;
    private @Nullable Started started;

    /**
     * @param arguments those of this node, which a standby gets too
     * @param inherited null unless this process has taken over from another
     */
    public StagedReleases(List<String> arguments, @Nullable Set<String> inherited) {
        this.arguments = arguments;
        this.inherited = inherited;
    }

    @Override
    public Set<String> inherited() {
        return Objects.requireNonNullElse(inherited, Set.of());
    }

    @Override
    public void prepare(String version) {
        dismiss();
        standby = Standby.preparing(version);
        try {
            var command =
                    new ArrayList<>(List.of(homeOf(version).resolve("bin/braid").toString()));
            var files = new HandoverFiles(Files.createTempDirectory("braid-standby-"));
            command.addAll(arguments);
            command.addAll(List.of("--standby", files.directory().toString()));
            var builder = new ProcessBuilder(command).redirectError(Redirect.INHERIT);
            if (inherited != null) builder.inheritIO();
            builder.environment().put("BRAID_INSTALLED", installed.toString());
            builder.environment().put(Successor.PREDECESSOR, String.valueOf(Formats.PROTOCOL));
            started = new Started(builder.start(), files, CompletableFuture.supplyAsync(Keeper::new));
        } catch (IOException cause) {
            refuse(cause.getMessage());
        }
    }

    @Override
    public void checkAgain() {
        standby = Objects.requireNonNull(standby).checkingAgain();
        try {
            Objects.requireNonNull(started).files.withdrawVerdict();
        } catch (IOException cause) {
            refuse(cause.getMessage());
        }
    }

    @Override
    public @Nullable Standby standby() {
        if (started == null || standby == null) return standby;
        boolean isAlive = started.process.isAlive();
        try {
            if (standby.stage() == Stage.PREPARING && started.files.readVerdict() instanceof Standby verdict) {
                if (!verdict.version().equals(standby.version()))
                    throw new IOException("what is staged as " + standby.version() + " is " + verdict.version());
                standby = verdict;
            }
            if (!isAlive && standby.stage() != Stage.REFUSED)
                refuse("its standby ended with status " + started.process.exitValue() + "; see the node's log");
        } catch (IOException cause) {
            refuse(cause.getMessage());
        }
        return standby;
    }

    @Override
    public void dismiss() {
        standby = null;
        if (started == null) return;
        started.process.destroyForcibly();
        started.files.delete();
        started = null;
    }

    @Override
    public void handOver(Set<String> merged) {
        Started next = Objects.requireNonNull(started);
        try {
            next.files.writeMerged(merged);
            Keeper keeper = next.keeper.join();
            // They end when their parent's id changes, and the keeper goes on under this one.
            ProcessHandle.current()
                    .children()
                    .filter(child -> child.pid() != next.process.pid())
                    .flatMap(child -> Stream.concat(child.descendants(), Stream.of(child)))
                    .toList()
                    .forEach(ProcessHandle::destroyForcibly);
            keeper.become(next.process, inherited != null);
        } catch (IOException cause) {
            refuse("the handover failed: " + cause.getMessage());
        }
    }

    private Path homeOf(String version) throws IOException {
        if (!Releases.isVersion(version)) throw new IOException(version + " is no version");
        Path staged = installed.resolve("releases/braid-" + version);
        if (Files.exists(staged.resolve("bin/braid"))) return staged;
        if (Files.exists(installed.resolve("lib/braid-cli-" + version + ".jar"))) return installed;
        throw new IOException("Braid " + version + " is not staged in " + staged);
    }

    private void refuse(@Nullable String reason) {
        String version = Objects.requireNonNull(standby).version();
        dismiss();
        standby = Standby.refused(version, String.valueOf(reason));
    }
}
