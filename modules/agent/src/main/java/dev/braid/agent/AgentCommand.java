package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Fping;
import dev.braid.agent.formats.ParcelInput;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.agent.formats.TextInput;
import dev.braid.agent.kafka.TopicOptions;
import dev.braid.agent.kafka.TopicReader;
import dev.braid.agent.push.Inbox;
import dev.braid.agent.push.ListenOptions;
import dev.braid.agent.push.Protocol;
import dev.braid.agent.sessions.RouteLog;
import dev.braid.agent.sessions.RouteTable;
import dev.braid.client.BatchSender;
import dev.braid.client.Nodes;
import dev.braid.client.OwnTimes;
import dev.braid.client.ParcelWriter;
import dev.braid.client.RowValues;
import dev.braid.client.SendSchedule;
import dev.braid.client.SiteQuestion;
import dev.braid.client.SpoolSite;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
import java.util.concurrent.atomic.AtomicBoolean;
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
            description = "Files; - for standard input (the default); or the wss:// address of RIS Live or RIPE Atlas.")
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

    @Option(
            names = "--site",
            description = "The source's site. Default: that of the nodes in --to, if they show just one.")
    @Nullable
    String site;

    @Option(
            names = "--spool",
            defaultValue = "${sys:user.home}/.local/state/braid/spool",
            description = "Where batches wait for their receipts. Default: ~/.local/state/braid/spool.")
    Path spool;

    @Option(
            names = "--speed",
            description = "Plays a recording from now on, this many times as fast. Default: rows keep their own times.")
    @Nullable
    Double speed;

    @Option(
            names = "--failover-ms",
            defaultValue = "" + BatchSender.DEFAULT_FAILOVER_MILLIS,
            description = "Within this time a second node gets a batch that has no receipt. Default: ${DEFAULT-VALUE}.")
    int failoverMillis;

    @ArgGroup(exclusive = false, heading = "From Kafka:%n")
    @Nullable
    TopicOptions kafka;

    @ArgGroup(exclusive = false, heading = "For prometheus and otlp:%n")
    @Nullable
    ListenOptions listening;

    private final SendProgress progress = new SendProgress(this::log);
    private final boolean isStandardInputAFile = Files.isRegularFile(Path.of("/dev/stdin"));
    private final CountDownLatch signal = new CountDownLatch(1);
    private volatile @Nullable StreamWriter sending;
    private volatile @Nullable RouteLog routes;
    private volatile @Nullable VouchedInput followedFeed;
    private final AtomicBoolean hasSummedUp = new AtomicBoolean();
    private @Nullable FpingRounds rounds;
    private boolean isFinished;

    /** Exits with 1 if some rows were skipped, rejected or late, and so count in no result. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        if (speed != null && !(speed > 0)) throw new MalformedException("--speed must be above 0");
        if (speed != null && (kafka != null || inputs.stream().anyMatch(AgentCommand::isSocket)))
            throw new MalformedException("--speed is for files and pipes");
        if (site != null && !site.matches("\\S+")) throw new MalformedException("--site must be a site's name");
        if (failoverMillis < 1 || failoverMillis > SendSchedule.MOST_FAILOVER_MILLIS)
            throw new MalformedException("--failover-ms must be from 1 to 5000");
        if (kafka != null && (print || !inputs.equals(List.of(STANDARD_INPUT))))
            throw new MalformedException("--topic goes with no other input, and without --print");
        if (kafka != null && !input.hasSeparateRecords())
            throw new MalformedException("only jsonl, avro and atlas can be read from Kafka");
        if ((listening == null) != (input.protocol() == null))
            throw new MalformedException("--listen goes with --format prometheus or otlp");
        if (listening != null && (print || speed != null || !inputs.equals(List.of(STANDARD_INPUT))))
            throw new MalformedException("--listen goes with no other input, and without --print or --speed");
        if (input.targets != null) {
            if (!input.format.equals("fping") || speed != null || !inputs.equals(List.of(STANDARD_INPUT)))
                throw new MalformedException("--targets goes with --format fping, and with no other input");
            rounds = new FpingRounds(input.targets, input.periodMillis, new Fping(input.values(true)));
        }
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
            Format format = input.newFormat(schema, changes, true);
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
        String name = source != null ? source : hostName() + "-" + input.format;
        Nodes reached = nodes();
        Schema own = input.schema();
        var earlier = new EarlierRuns(reached, input.stream(), progress, this::log);
        var spools = new SpoolDirectories(spool, input.stream(), name, nodes);
        String known = site != null ? site : shownSite(spools, reached);
        Path directory = spools.claim(new SpoolSite(known == null ? "" : known, nodes, site != null));
        // A new group's start must not wait for the site.
        ParcelInput messages = kafka != null ? new TopicReader(kafka, directory, progress::notice) : null;
        try (var columns = new StreamColumns(
                () -> BatchSender.columnsOf(reached, known, input.stream(), name, progress::delayed),
                StreamWriter.lastColumns(directory))) {
            RowLayout layout = layout(own, columns);
            Schema sent = layout.sentSchema();
            var formats = new CopyOnWriteArrayList<Format>();
            var sender = new BatchSender(reached, site, input.stream(), sent, failoverMillis);
            // Routes may have lost a withdrawal, which only a new run makes up for.
            StreamWriter.Listener listener = progress.listener(sent, this::flushRoutes, !keepsNotes());
            if (listening != null && input.protocol() instanceof Protocol protocol)
                messages = new Inbox(listening.receiver(protocol, reached.token()), directory);
            Runnable check = () -> columns.checkNoneIsLeftOut(sent, formats);
            try {
                if (messages instanceof ParcelInput reader)
                    try (var writer = new ParcelWriter(sender, name, directory, listener)) {
                        Thread others = earlier.start(spools.beside(directory, this::log));
                        Runtime.getRuntime()
                                .addShutdownHook(new Thread(() -> closeOnSignal(writer, () -> {
                                    if (!reader.stop()) log("the next run finishes the last rows");
                                })));
                        reader.follow(writer, feed(layout, formats, check, columns));
                        EarlierRuns.finish(others);
                    }
                else
                    try (var writer = new StreamWriter(sender, name, sent, directory, listener)) {
                        Thread others = earlier.start(spools.beside(directory, this::log));
                        sendAll(writer, directory, layout, formats, check);
                        EarlierRuns.finish(others);
                    }
            } finally {
                sumUp();
            }
            if (input.takesStreamsColumns()) columns.checkNoneWasLeftOut(sent, formats);
        }
    }

    private MessageFeed feed(RowLayout layout, List<Format> formats, Runnable check, StreamColumns columns)
            throws IOException, InterruptedException {
        formats.add(
                kafka != null && input.format.equals("avro")
                        ? input.avro(layout.schema(), kafka.registry())
                        : input.newFormat(layout.schema(), new RouteChanges(new RouteTable(), false), true));
        SiteRules rules =
                listening == null ? null : new SiteRules(StreamColumns.asStrictAs(layout.schema(), columns.await()));
        return new MessageFeed(formats.getLast(), layout, input.isAtlas(), progress, check, rules);
    }

    /**
     * Null while the nodes don't answer. The rows then wait in a spool of their own until they do. An input that needs what its last run
     * noted can't begin another spool, so it waits.
     */
    private @Nullable String shownSite(SpoolDirectories spools, Nodes reached)
            throws IOException, InterruptedException {
        if (spools.rememberedSite() instanceof String remembered) return remembered;
        if (keepsNotes() && spools.mayHaveOne()) return SiteQuestion.await(reached, input.stream(), progress::delayed);
        var question = SiteQuestion.ask(reached, input.stream());
        if (question.isAmbiguous()) throw question.trouble();
        return question.site();
    }

    /** Whether the spool directory also has notes of what was saved: offsets, requests or routes. */
    private boolean keepsNotes() {
        return kafka != null || listening != null || input.isRouting();
    }

    /** The JDK's way to it needs the name to resolve. */
    private static String hostName() throws IOException {
        return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    }

    private RowLayout layout(Schema own, StreamColumns columns) throws IOException, InterruptedException {
        boolean ofRoutes = own.equals(RouteChanges.SCHEMA);
        if (input.takesStreamsColumns()) {
            String described = kafka != null || listening != null
                    ? columns.await()
                    : ofRoutes ? columns.ask() : columns.askBriefly();
            Schema sent = StreamColumns.extend(ofRoutes ? RouteChanges.WITHOUT_PEER : own, described);
            return new RowLayout(ofRoutes ? RouteChanges.withUsualPeer(sent) : sent, sent, input.key);
        }
        Schema sent = ofRoutes ? RouteChanges.upToPeer(columns.ask()) : own;
        return new RowLayout(sent.equals(RouteChanges.WITHOUT_PEER) ? sent : own, sent, input.key);
    }

    /** @param formats gets each input's reader, for {@code check} to look at */
    private void sendAll(StreamWriter writer, Path directory, RowLayout layout, List<Format> formats, Runnable check)
            throws IOException, InterruptedException {
        sending = writer;
        Runtime.getRuntime()
                .addShutdownHook(new Thread(() -> closeOnSignal(writer::close, () -> {
                    if (followedFeed instanceof VouchedInput feed) {
                        // Its reader may be waiting for room, in the middle of a change.
                        writer.stopWaitingForSite();
                        feed.end();
                    }
                    finish(writer);
                })));
        // Opened only now, when the writer has locked the directory.
        try (var opened = input.isRouting()
                ? new RouteLog(directory.resolve("routes"), writer.afterMovedRows(), System::nanoTime)
                : null) {
            routes = opened;
            if (opened != null) writer.flushBeforeEachBatch(opened::syncRoutes);
            var changes = new RouteChanges(
                    opened != null ? opened : new RouteTable(), layout.schema().equals(RouteChanges.SCHEMA));
            try {
                var reading = new FutureTask<@Nullable Void>(() -> {
                    if (opened != null && opened.missedNews())
                        vouched(sending(layout, writer, false), writer, changes).withdrawRoutes();
                    for (String each : inputs) {
                        formats.add(input.newFormat(layout.schema(), changes, speed == null));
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
        return input.format.equals("ris-live")
                && isLive(name)
                && !(name.equals(STANDARD_INPUT) && isStandardInputAFile);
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

    private void send(String name, Format format, RouteChanges changes, RowLayout layout, StreamWriter writer)
            throws IOException, InterruptedException {
        // The input before this one may have ended in a gap.
        writer.resume();
        // A feed's own times are when things happened, which can be long before it tells of them.
        boolean keepsTimes = speed == null && !isSocket(name);
        changes.keepTimes(keepsTimes);
        if (isLive(name)) {
            VouchedInput coverage = vouched(sending(layout, writer, keepsTimes), writer, changes);
            if (routes instanceof RouteLog open) open.inputBegins();
            if (input.isRouting() || isSocket(name)) {
                writer.coverNoFreezes();
                followedFeed = coverage;
            }
            follow(name, format, coverage);
            if (isRoutesFeed(name)) coverage.lose();
            followedFeed = null;
            return;
        }
        var checked = new Rows(layout.schema());
        Format.Sink check = values -> {
            RowValues.append(checked, layout.columns(values));
            checked.truncate(0);
            if (speed == null && values.getFirst() instanceof Long own) OwnTimes.check(own, System.currentTimeMillis());
        };
        var replay = new Replay(
                sending(layout, writer, keepsTimes), check, speed == null ? Double.POSITIVE_INFINITY : speed);
        read(name, format, replay);
        replay.finish();
    }

    private Format.Sink sending(RowLayout layout, StreamWriter writer, boolean keepsTimes) {
        return new WriterSink(writer, layout, keepsTimes, progress);
    }

    private VouchedInput vouched(Format.Sink rows, StreamWriter writer, RouteChanges changes) {
        VouchedInput.Claims claims = covering -> {
            if (covering) writer.resume();
            else writer.pause();
        };
        return new VouchedInput(rows, claims, changes, this::log);
    }

    private void follow(String name, Format format, VouchedInput coverage) throws IOException, InterruptedException {
        if (rounds != null) {
            rounds.follow(progress.reporting("fping", true, coverage));
            return;
        }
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

    private void read(String name, Format format, Format.Sink rows) throws IOException {
        String shown = name.equals(STANDARD_INPUT) ? "standard input" : name;
        InputStream bytes = name.equals(STANDARD_INPUT) ? System.in : progress.watch(Path.of(name));
        if (sending instanceof StreamWriter writer && isLive(name)) {
            var pipe = new WatchedPipe(bytes);
            writer.coverOnly(pipe::drainedAt);
            TextInput.read(shown, pipe, format, progress.reporting(shown, true, rows));
            writer.coverOnly(null);
        } else TextInput.read(shown, bytes, format, progress.reporting(shown, isLive(name), rows));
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

    private interface Ending {
        void take() throws IOException, InterruptedException;
    }

    private void closeOnSignal(Closeable writer, Ending ending) {
        signal.countDown();
        if (!hasSummedUp.get()) log("stopping");
        try (writer) {
            ending.take();
        } catch (IOException | InterruptedException e) {
            log(String.valueOf(e.getMessage()));
        }
        sumUp();
    }

    private void sumUp() {
        if (!hasSummedUp.getAndSet(true)) log(progress.summary());
    }

    private boolean isLive(String name) {
        return speed == null && (name.equals(STANDARD_INPUT) || isSocket(name) || !Files.isRegularFile(Path.of(name)));
    }

    private static boolean isSocket(String name) {
        return name.startsWith("ws://") || name.startsWith("wss://");
    }

    /** Messages quote the input, whose control characters could forge a line. */
    private void log(String message) {
        spec.commandLine().getErr().println("braid agent: " + message.replaceAll("\\p{Cc}", " "));
    }
}
