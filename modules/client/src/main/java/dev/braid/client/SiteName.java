package dev.braid.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sender's site, which every request names. If it wasn't given, nothing leaves until the nodes have shown it, and the spools have it. */
final class SiteName {
    private static final long RETRY_MILLIS = 200;

    private final Nodes nodes;
    private final String stream;
    private final boolean wasGiven;
    private final ReentrantLock asking = new ReentrantLock();
    private volatile @Nullable String name;
    private int refusalsInARow;

    /** Those of the writers that have begun before the site is known. */
    private final List<Path> spools = new ArrayList<>();

    SiteName(Nodes nodes, String stream, @Nullable String name) {
        this.nodes = nodes;
        this.stream = stream;
        this.name = name;
        wasGiven = name != null;
    }

    @Nullable
    String known() {
        return name;
    }

    void await(Consumer<IOException> trouble) throws RefusedException, InterruptedException {
        if (name != null) return;
        asking.lockInterruptibly();
        try {
            while (name == null)
                try {
                    ask();
                } catch (IOException failure) {
                    if (failure instanceof RefusedException refusal && refusalsInARow >= Nodes.REFUSALS_IN_A_ROW)
                        throw refusal;
                    trouble.accept(failure);
                    Thread.sleep(RETRY_MILLIS);
                }
        } finally {
            asking.unlock();
        }
    }

    private void ask() throws IOException, InterruptedException {
        var question = SiteQuestion.ask(nodes, stream);
        if (question.isAmbiguous()) refusalsInARow = Nodes.REFUSALS_IN_A_ROW;
        else refusalsInARow = question.trouble() instanceof RefusedException ? refusalsInARow + 1 : 0;
        if (!(question.site() instanceof String shown)) throw question.trouble();
        learn(shown);
    }

    private synchronized void learn(String shown) throws IOException {
        if (name != null) return;
        for (; !spools.isEmpty(); spools.removeLast())
            new SpoolSite(shown, nodes.addresses(), false).write(spools.getLast());
        name = shown;
    }

    /** Records this site in a writer's spool. It throws if that has rows which may be another site's. */
    void claim(Path spool) throws IOException, InterruptedException {
        if (SpoolSite.read(spool) instanceof SpoolSite last) {
            boolean hasSameNodes = last.has(nodes.addresses());
            if (hasSameNodes && last.isPlaced() && !last.wasGiven()) learn(last.site());
            boolean mayBeOwn = last.isPlaced() ? last.site().equals(name) : hasSameNodes || wasGiven;
            if (!mayBeOwn && Spool.hasRows(spool)) {
                if (name == null && last.isPlaced()) ask();
                if (!last.site().equals(name))
                    throw new IOException(
                            spool + " has unsent rows " + last.whose() + ". Name their site, or use another spool");
            }
        }
        synchronized (this) {
            new SpoolSite(Objects.requireNonNullElse(name, ""), nodes.addresses(), wasGiven).write(spool);
            if (name == null) spools.add(spool);
        }
    }

    /** For a writer that has ended, whose spool may have another by the time that the site is known. */
    synchronized void release(Path spool) {
        spools.remove(spool);
    }

    HttpURLConnection open(URI node, String path) throws IOException {
        return nodes.open(node, addressOf(path));
    }

    /** The path, with the site's name. */
    String addressOf(String path) {
        return path + "?site=" + URLEncoder.encode(Objects.requireNonNull(name), StandardCharsets.UTF_8);
    }
}
