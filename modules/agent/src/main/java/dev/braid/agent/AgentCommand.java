package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.agent.formats.TextInput;
import dev.braid.agent.kafka.TopicOptions;
import dev.braid.agent.kafka.TopicReader;
import dev.braid.agent.sessions.RouteLog;
import dev.braid.agent.sessions.RouteTable;
import dev.braid.client.BatchSender;
import dev.braid.client.Leftovers;
import dev.braid.client.Nodes;
import dev.braid.client.RowValues;
import dev.braid.client.SavedRows;
import dev.braid.client.SendSchedule;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid agent}. */
@Command(
        name = "agent",
        description = "Feeds a stream from other tools' output.",
        sortOptions = false,
        exitCodeOnExecutionException = 2)
public final class AgentCommand implements Tool {
    private static final String STANDARD_INPUT = "-";
    private static final Duration CHECK_PERIOD = Duration.ofMillis(250);
    private static final long SIGNAL_DELAY_MILLIS = 1000;

    @Spec
    CommandSpec spec;

    @Mixin
    InputOptions input;

    @Parameters(
            paramLabel = "INPUT",
            defaultValue = STANDARD_INPUT,
            description =
                    "Files, which are replayed; - for standard input (the default); or the wss:// address of RIS Live or RIPE Atlas.")
    List<String> inputs;

    @Option(names = "--print", description = "Print the rows, one JSON object a line, instead of sending them.")
    boolean print;

    @Option(names = "--to", split = ",", paramLabel = "URL", description = "The site's ingest nodes.")
    List<URI> nodes = new ArrayList<>();

    @Option(names = "--token-file", description = "A file with an ingest token. Default: the variable BRAID_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(names = "--ca", paramLabel = "FILE", description = "PEM certificates to trust. Default: the system's.")
    @Nullable
    Path authority;

    @Option(names = "--source", description = "This source's name. Default: the host's name and the format.")
    @Nullable
    String source;

    @Option(names = "--site", description = "The source's site. Default: the one that the addresses in --to show.")
    @Nullable
    String site;

    @Option(
            names = "--spool",
            defaultValue = "${sys:user.home}/.local/state/braid/spool",
            description = "Where batches wait for their receipts. Default: ~/.local/state/braid/spool.")
    Path spool;

    @Option(
            names = "--speed",
            defaultValue = "1",
            description = "How many times faster than recorded files are replayed.")
    double speed;

    @Option(
            names = "--failover-ms",
            defaultValue = "" + BatchSender.DEFAULT_FAILOVER_MILLIS,
            description = "Within this time a second node gets a batch that has no receipt. Default: ${DEFAULT-VALUE}.")
    int failoverMillis;

    @ArgGroup(exclusive = false, heading = "From Kafka:%n")
    @Nullable
    TopicOptions kafka;

    private final SendProgress progress = new SendProgress(this::log);
    private final boolean isStandardInputAFile = Files.isRegularFile(Path.of("/dev/stdin"));
    private final CountDownLatch signal = new CountDownLatch(1);
    private volatile @Nullable StreamWriter sending;
    private volatile @Nullable RouteLog routes;
    private volatile @Nullable VouchedInput followedFeed;
    private volatile @Nullable TopicReader topic;
    private volatile boolean hasSummedUp;
    private boolean isFinished;

    /** Exits with 1 if some rows were skipped, rejected or late, and so count in no result. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(speed > 0)) throw new MalformedException("--speed must be above 0");
        if (failoverMillis < 1 || failoverMillis > SendSchedule.MOST_FAILOVER_MILLIS)
            throw new MalformedException("--failover-ms must be from 1 to 5000");
        if (kafka != null && (print || !inputs.equals(List.of(STANDARD_INPUT))))
            throw new MalformedException("--topic goes with no other input, and without --print");
        if (kafka != null && !input.hasSeparateRecords())
            throw new MalformedException("only jsonl and atlas can be read from Kafka");
        if (print) print();
        else send();
        return progress.everyRowCounts() ? 0 : 1;
    }

    private void print() throws IOException, InterruptedException {
        Schema schema = input.schema();
        var printer = new RowPrinter(
                new RowLayout(schema, schema, input.key), spec.commandLine().getOut());
        var changes = new RouteChanges(new RouteTable(), schema.equals(RouteChanges.SCHEMA));
        for (String name : inputs) {
            Format format = input.newFormat(schema, changes, null);
            if (isLive(name)) {
                follow(name, format, new VouchedInput(printer, VouchedInput.Claims.NONE, changes, this::log));
                continue;
            }
            if (!input.isRouting()) {
                read(name, format, printer);
                continue;
            }
            // What a session's end withdraws depends on the order, which must be the one that sending has.
            var sorted = new Replay(printer, _ -> {}, Double.POSITIVE_INFINITY);
            read(name, format, sorted);
            sorted.finish();
        }
    }

    private void send() throws IOException, InterruptedException {
        String name = source != null ? source : InetAddress.getLocalHost().getHostName() + "-" + input.format;
        Nodes reached = nodes();
        Schema own = input.schema();
        var earlier = new EarlierRuns(reached, input.stream(), progress, this::log);
        if (SpoolDirectories.inDoubt(spool, input.stream(), name, site, nodes).orElse(null) instanceof Leftovers unsent)
            earlier.sendFirst(unsent);
        Path directory = SpoolDirectories.find(spool, input.stream(), name, site, nodes, this::log);
        try (var columns = new StreamColumns(
                () -> BatchSender.columnsOf(reached, site, input.stream(), name, progress::delayed),
                StreamWriter.lastColumns(directory))) {
            RowLayout layout = layout(own, columns);
            Schema sent = layout.sentSchema();
            var formats = new CopyOnWriteArrayList<Format>();
            try (var writer = new StreamWriter(
                    sender(reached, sent), name, sent, directory, progress.listener(sent, this::flushRoutes))) {
                Thread others = earlier.start(SpoolDirectories.beside(directory, input.stream(), name, site));
                sendAll(writer, directory, layout, formats, () -> columns.checkNoneIsLeftOut(sent, formats));
                EarlierRuns.finish(others);
            } finally {
                hasSummedUp = true;
                log(progress.summary());
            }
            if (input.takesStreamsColumns()) columns.checkNoneWasLeftOut(sent, formats);
        }
    }

    private RowLayout layout(Schema own, StreamColumns columns) throws IOException, InterruptedException {
        boolean ofRoutes = own.equals(RouteChanges.SCHEMA);
        if (input.takesStreamsColumns()) {
            Schema sent = StreamColumns.extend(
                    ofRoutes ? RouteChanges.WITHOUT_PEER : own, ofRoutes ? columns.ask() : columns.askBriefly());
            return new RowLayout(ofRoutes ? RouteChanges.withUsualPeer(sent) : sent, sent, input.key);
        }
        Schema sent = ofRoutes ? RouteChanges.upToPeer(columns.ask()) : own;
        return new RowLayout(sent.equals(RouteChanges.WITHOUT_PEER) ? sent : own, sent, input.key);
    }

    /** @param formats gets each input's reader, for {@code check} to look at */
    private void sendAll(StreamWriter writer, Path directory, RowLayout layout, List<Format> formats, Runnable check)
            throws IOException, InterruptedException {
        sending = writer;
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOnSignal(writer)));
        // Opened only now, when the writer has locked the directory.
        try (var opened = input.isRouting() ? new RouteLog(directory.resolve("routes"), System::nanoTime) : null) {
            routes = opened;
            if (opened != null) writer.flushBeforeEachBatch(opened::syncRoutes);
            var changes = new RouteChanges(
                    opened != null ? opened : new RouteTable(), layout.schema().equals(RouteChanges.SCHEMA));
            try {
                var reading = new FutureTask<@Nullable Void>(() -> {
                    if (opened != null && opened.missedNews())
                        vouched(layout, writer, changes).withdrawRoutes();
                    for (String each : inputs) {
                        formats.add(input.newFormat(layout.schema(), changes, directory));
                        send(each, formats.getLast(), changes, layout, writer);
                    }
                    return null;
                });
                supervise(reading, writer, check);
                try {
                    finish(writer);
                } finally {
                    if (opened != null && opened.missedNews() && recordingHasEnded()) opened.inputEnded();
                }
            } finally {
                routes = null;
                followedFeed = null;
            }
        }
    }

    /** A signal to a whole pipeline ends the pipe too, and that may show first. */
    private boolean recordingHasEnded() throws InterruptedException {
        return !isRoutesFeed(inputs.getLast()) && !signal.await(SIGNAL_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Such an input never ends, but is lost. bgpdump reads only archives, so its pipe is a recording. */
    private boolean isRoutesFeed(String name) {
        return input.format.equals("ris-live") && (name.equals(STANDARD_INPUT) ? !isStandardInputAFile : isLive(name));
    }

    /** Reads on another thread, since a quiet input would keep this one from noticing that sending has stopped. */
    private static void supervise(FutureTask<?> reading, StreamWriter writer, Runnable check)
            throws IOException, InterruptedException {
        Thread reader = Thread.ofPlatform().daemon().name("input").start(reading);
        while (!reader.join(CHECK_PERIOD)) {
            writer.throwAnyFailure();
            check.run();
        }
        try {
            reading.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            if (e.getCause() instanceof RuntimeException cause) throw cause;
            throw new IllegalStateException(e);
        }
    }

    private BatchSender sender(Nodes reached, Schema schema) {
        return new BatchSender(reached, site, input.stream(), schema, failoverMillis);
    }

    private void send(String name, Format format, RouteChanges changes, RowLayout layout, StreamWriter writer)
            throws IOException, InterruptedException {
        // The input before this one may have ended in a gap.
        writer.resume();
        if (isLive(name)) {
            VouchedInput coverage = vouched(layout, writer, changes);
            if (routes instanceof RouteLog open) open.inputBegins();
            if (input.isRouting() || isSocket(name)) {
                writer.coverNoFreezes();
                followedFeed = coverage;
            }
            if (kafka == null) follow(name, format, coverage);
            else follow(kafka, format, coverage, layout, writer);
            if (isRoutesFeed(name)) coverage.lose();
            followedFeed = null;
            return;
        }
        var checked = new Rows(layout.schema());
        Format.Sink check = values -> {
            RowValues.append(checked, layout.columns(values));
            checked.truncate(0);
        };
        var replay = new Replay(sending(layout, writer), check, speed);
        read(name, format, replay);
        replay.finish();
    }

    private Format.Sink sending(RowLayout layout, StreamWriter writer) {
        return values -> {
            writer.addRow(layout.sent(values), layout.source(values), layout.key(values));
            progress.rowSent();
        };
    }

    private VouchedInput vouched(RowLayout layout, StreamWriter writer, RouteChanges changes) {
        VouchedInput.Claims claims = covering -> {
            if (covering) writer.resume();
            else writer.pause();
        };
        return new VouchedInput(sending(layout, writer), claims, changes, this::log);
    }

    private void follow(String name, Format format, VouchedInput coverage) throws IOException, InterruptedException {
        if (!isSocket(name)) {
            read(name, format, coverage);
            return;
        }
        URI address = URI.create(name);
        var socket = new LiveSocket(
                address,
                FeedProxy.clientFor(address, System.getenv()),
                input.dialect(),
                LiveSocket.Patience.USUAL,
                this::log);
        socket.follow(format, progress.reporting("a message", true, coverage), coverage);
    }

    private void follow(
            TopicOptions options, Format format, VouchedInput coverage, RowLayout layout, StreamWriter writer)
            throws IOException, InterruptedException {
        writer.pause();
        Nodes readers =
                options.readTokenFile == null ? nodes() : Nodes.fromOptions(nodes, options.readTokenFile, authority);
        var saved = new SavedRows(writer, readers, layout.sentSchema(), progress::delayed);
        var feed = new TopicFeed(format, progress.reporting("Kafka", true, coverage), coverage, layout, saved);
        var reader = new TopicReader(options, writer, saved, feed);
        topic = reader;
        reader.follow();
    }

    private void read(String name, Format format, Format.Sink rows) throws IOException {
        String shown = name.equals(STANDARD_INPUT) ? "standard input" : name;
        InputStream bytes = name.equals(STANDARD_INPUT) ? System.in : progress.watch(Path.of(name));
        TextInput.read(shown, bytes, format, progress.reporting(shown, isLive(name), rows));
    }

    private Nodes nodes() throws IOException {
        if (nodes.isEmpty()) throw new MalformedException("name the site's ingest nodes with --to, or use --print");
        return Nodes.fromOptions(nodes, tokenFile, authority);
    }

    private void flushRoutes() {
        try {
            if (routes instanceof RouteLog open && sending instanceof StreamWriter writer)
                open.flush(Duration.ofMillis(Math.max(0, System.currentTimeMillis() - writer.savedUntil())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private synchronized void finish(StreamWriter writer) throws IOException {
        if (isFinished) return;
        isFinished = true;
        writer.close();
        if (routes instanceof RouteLog open) open.flushAll();
    }

    private void closeOnSignal(StreamWriter writer) {
        boolean owesSummary = !hasSummedUp;
        signal.countDown();
        if (owesSummary) log("stopping");
        try (writer) {
            if (followedFeed instanceof VouchedInput feed) feed.end();
            finish(writer);
            if (topic instanceof TopicReader reader) reader.handOver();
        } catch (IOException | InterruptedException e) {
            log(String.valueOf(e.getMessage()));
        }
        if (owesSummary) log(progress.summary());
    }

    private static boolean isLive(String name) {
        return name.equals(STANDARD_INPUT) || isSocket(name) || !Files.isRegularFile(Path.of(name));
    }

    private static boolean isSocket(String name) {
        return name.startsWith("ws://") || name.startsWith("wss://");
    }

    /** Messages quote the input, whose control characters could forge a line. */
    private void log(String message) {
        spec.commandLine().getErr().println("braid agent: " + message.replaceAll("\\p{Cc}", " "));
    }
}
