package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Type;
import dev.braid.wire.Windows;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a query's windows from two nodes at once, and gives each once and in order, from whichever has it first. */
public final class WindowReader implements AutoCloseable {
    /** Stands for the newest window, as a place to start. */
    public static final long NEWEST = Long.MIN_VALUE;

    private static final int BUFFERED_WINDOWS = 64;
    /** Of JSON. As a tree it takes several times as much. */
    private static final int BUFFERED_CHARS = 4 << 20;

    /** Long enough for a node to hear of a new query. */
    private static final Duration LASTING_REFUSAL = Duration.ofSeconds(10);

    private static final Duration RECONNECT_PAUSE = Duration.ofMillis(200);

    /** Statuses in a row after which a node is left. It sends two a second, and a window too unless it is held up. */
    private static final int LEAST_PATIENCE = 10;

    /** With one address no connection stays, so the patience grows up to this, lest a slow read never finish. */
    private static final int MOST_PATIENCE = 160;

    /** One window. The event is all of its JSON, and the rows are an array of objects. */
    public record Window(long window, boolean late, JsonNode rows, JsonNode event) {
        /** Whether it looks back on input that the query never had, as a new query's first windows do. */
        public boolean partial() {
            return event.path("partial").asBoolean();
        }

        /** Those of the version that gave it, in their order. Empty unless the reader is one {@link #withColumns}. */
        public Map<String, Type.Kind> columns() {
            var columns = new LinkedHashMap<String, Type.Kind>();
            for (Map.Entry<String, JsonNode> column : event.path("columns").properties())
                columns.put(
                        column.getKey(),
                        Type.Kind.valueOf(column.getValue().asText().replaceFirst("\\(.*", "")));
            return columns;
        }
    }

    private record Arrival(Window window, int chars) {}

    private final Nodes nodes;
    private final String path;
    private final boolean withColumns;
    private final long startWindow = Windows.of(System.currentTimeMillis());
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Deque<Arrival> arrived = new ArrayDeque<>();
    private final int[] nodeOf = new int[2];
    private final Set<Integer> refusing = new HashSet<>();
    private final Set<Integer> listening = new HashSet<>();
    private long refusedSinceNanos;
    private long refusalsInARow;
    private long bufferedChars;
    private long next;
    private long latenessMillis;
    private int patience = LEAST_PATIENCE;
    private @Nullable IOException failure;
    private @Nullable IOException trouble;

    public WindowReader(Nodes nodes, String query, long from) {
        this(nodes, query, from, false);
    }

    /** A reader whose windows come with their columns' types. */
    public static WindowReader withColumns(Nodes nodes, String query, long from) {
        return new WindowReader(nodes, query, from, true);
    }

    private WindowReader(Nodes nodes, String query, long from, boolean withColumns) {
        this.withColumns = withColumns;
        this.nodes = nodes;
        path = "/v1/queries/" + URLEncoder.encode(query, StandardCharsets.UTF_8) + "/windows";
        next = from;
        int first = RandomGenerator.getDefault().nextInt(nodes.count());
        Arrays.setAll(nodeOf, connection -> (first + connection) % nodes.count());
        IntStream.range(0, Math.min(2, nodes.count())).forEach(connection -> threads.execute(() -> follow(connection)));
    }

    /** Waits for the next window. It throws {@link RefusedException} once the nodes refuse for good, as for one no longer kept. */
    public synchronized Window take() throws IOException, InterruptedException {
        while (arrived.isEmpty() && failure == null) wait();
        if (arrived.isEmpty()) throw Objects.requireNonNull(failure);
        notifyAll();
        bufferedChars -= arrived.element().chars();
        return arrived.remove().window();
    }

    /** Like {@link #take}, but it gives null if no window has come within this time. */
    public synchronized @Nullable Window poll(Duration longest) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + longest.toNanos();
        while (arrived.isEmpty() && failure == null) {
            long leftNanos = deadlineNanos - System.nanoTime();
            if (leftNanos <= 0) return null;
            TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
        }
        return take();
    }

    /** Why the last connection failed, while no node serves this reader. */
    public synchronized @Nullable IOException trouble() {
        return listening.isEmpty() ? trouble : null;
    }

    /** Whether the next window is past its deadline by this machine's clock, whatever the reason. */
    public synchronized boolean stale() {
        return System.currentTimeMillis()
                > Windows.deadlineMillis(next == NEWEST ? startWindow : next) + latenessMillis;
    }

    @Override
    public synchronized void close() {
        failure = new IOException("the reader is closed");
        notifyAll();
        threads.shutdownNow();
    }

    private void follow(int connection) {
        try {
            for (int node = nodeOf[connection]; !threads.isShutdown(); node = moveOn(connection)) {
                try {
                    listen(node, connection == Math.min(1, nodes.count() - 1));
                } catch (IOException e) {
                    failed(node, e);
                } finally {
                    left(node);
                }
                Thread.sleep(RECONNECT_PAUSE);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | Error e) {
            died(e);
        }
    }

    /** @param scouts whether to leave a node that stays stale, for the next address or a proxy's next choice */
    private void listen(int node, boolean scouts) throws IOException, InterruptedException {
        HttpURLConnection connection = nodes.open(nodes.addresses().get(node), pathFromNext());
        try {
            var lines = new BufferedReader(new InputStreamReader(Replies.bodyOf(connection), StandardCharsets.UTF_8));
            accepted(node);
            String kind = "";
            int statuses = 0;
            for (String line = lines.readLine(); line != null; line = lines.readLine())
                if (line.startsWith("event:")) {
                    kind = line.substring("event:".length()).strip();
                    statuses = kind.equals("status") ? statuses + 1 : 0;
                    if (scouts && givesUpAfter(statuses)) return;
                } else if (line.startsWith("data:") && kind.equals("status")) {
                    noteLateness(Replies.JSON.readTree(line.substring("data:".length())));
                } else if (line.startsWith("data:")
                        && kind.equals("window")
                        && !offer(Replies.JSON.readTree(line.substring("data:".length())), line.length())) return;
        } finally {
            connection.disconnect();
        }
    }

    private synchronized void noteLateness(JsonNode event) {
        latenessMillis = event.path("allowed_lateness_ms").asLong();
    }

    private synchronized boolean givesUpAfter(int statuses) {
        if (statuses <= patience) return false;
        if (nodes.count() == 1) patience = Math.min(4 * patience, MOST_PATIENCE);
        return true;
    }

    private synchronized String pathFromNext() {
        var parameters = new StringJoiner("&", "?", "").setEmptyValue("");
        if (next != NEWEST) parameters.add("from=" + next);
        if (withColumns) parameters.add("with=columns");
        return path + parameters;
    }

    /** False if this connection started too far on, and must ask again. */
    private synchronized boolean offer(JsonNode event, int chars) throws IOException, InterruptedException {
        if (!event.path("window").isIntegralNumber()) throw new IOException("an event was cut short");
        while (arrived.size() >= BUFFERED_WINDOWS || bufferedChars >= BUFFERED_CHARS) wait();
        long window = event.path("window").asLong();
        if (next != NEWEST && window != next) return window < next;
        arrived.add(new Arrival(new Window(window, event.path("late").asBoolean(), event.path("rows"), event), chars));
        bufferedChars += chars;
        next = window + 1;
        noteLateness(event);
        patience = LEAST_PATIENCE;
        refusing.clear();
        notifyAll();
        return true;
    }

    private synchronized void failed(int node, IOException cause) {
        trouble = cause;
        if (!(cause instanceof RefusedException refusal)) return;
        if (refusing.isEmpty() || !listening.isEmpty()) refusedSinceNanos = System.nanoTime();
        refusing.add(node);
        // A node that is down, or was retired long ago, never refuses.
        boolean lasts = !refusal.saysNotKept()
                && refusing.size() * 2 >= nodes.count()
                && System.nanoTime() - refusedSinceNanos > LASTING_REFUSAL.toNanos();
        boolean all = ++refusalsInARow >= Nodes.REFUSALS_IN_A_ROW && refusing.size() == nodes.count();
        if ((all || lasts) && failure == null) failure = cause;
        notifyAll();
    }

    private synchronized void accepted(int node) {
        refusing.remove(node);
        refusalsInARow = 0;
        listening.add(node);
    }

    private synchronized void left(int node) {
        listening.remove(node);
    }

    /** Otherwise {@link #take} would wait for ever. */
    private synchronized void died(Throwable cause) {
        if (failure == null) failure = new IOException("reading windows failed: " + cause, cause);
        notifyAll();
    }

    private synchronized int moveOn(int connection) {
        int node = (nodeOf[connection] + 1) % nodes.count();
        if (nodes.count() > 1 && node == nodeOf[1 - connection]) node = (node + 1) % nodes.count();
        nodeOf[connection] = node;
        return node;
    }
}
