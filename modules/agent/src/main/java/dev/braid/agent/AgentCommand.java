package dev.braid.agent;

import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.TextInput;
import dev.braid.client.BatchSender;
import dev.braid.client.Nodes;
import dev.braid.client.RowValues;
import dev.braid.client.StreamWriter;
import dev.braid.frame.JsonRows;
import dev.braid.frame.Rows;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid agent}. */
@Command(name = "agent", description = "Feeds a stream from other tools' output.", sortOptions = false)
public final class AgentCommand implements Tool {
    private static final String STANDARD_INPUT = "-";

    @Spec
    CommandSpec spec;

    @Mixin
    InputOptions input;

    @Parameters(
            paramLabel = "INPUT",
            defaultValue = STANDARD_INPUT,
            description =
                    "Files, which are replayed; - for standard input (the default); or a RIS Live wss:// address.")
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

    @Option(names = "--site", description = "The source's site, if some of its ingest nodes are at another.")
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

    @Option(names = "--subscribe", defaultValue = "{\"type\": \"UPDATE\"}", description = "RIS Live's filter, as JSON.")
    String risFilter;

    private final Progress progress = new Progress(this::log);

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(speed > 0)) throw new MalformedException("--speed must be above 0");
        if (print) print();
        else send();
        return 0;
    }

    private void print() throws IOException, InterruptedException {
        var rows = new Rows(input.schema());
        PrintWriter out = spec.commandLine().getOut();
        for (String name : inputs)
            read(name, values -> {
                RowValues.append(rows, stamped(values));
                out.println(new String(JsonRows.object(rows, 0), StandardCharsets.UTF_8));
                rows.truncate(0);
            });
    }

    private void send() throws IOException, InterruptedException {
        String name = source != null ? source : InetAddress.getLocalHost().getHostName() + "-" + input.format;
        var sender = new BatchSender(nodes(), site, input.stream(), input.schema());
        Path directory = spool.resolve(URLEncoder.encode(
                input.stream() + " " + name + " " + nodes.getFirst().getAuthority(), StandardCharsets.UTF_8));
        try (var writer = new StreamWriter(sender, name, input.schema(), directory, progress)) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> closeOnSignal(writer)));
            for (String each : inputs) send(each, writer);
        } finally {
            log(progress.summary());
        }
    }

    private void send(String name, StreamWriter writer) throws IOException, InterruptedException {
        Format.Sink live = values -> {
            writer.add(values.subList(1, values.size()).toArray());
            progress.rowSent();
        };
        if (name.equals(STANDARD_INPUT) || isSocket(name) || !Files.isRegularFile(Path.of(name))) {
            read(name, live);
            return;
        }
        var replay = new Replay(live, speed);
        var checked = new Rows(input.schema());
        read(name, values -> {
            // Checked before it is held back, while its line is still known.
            RowValues.append(checked, stamped(values));
            checked.truncate(0);
            replay.row(values);
        });
        replay.finish();
    }

    private void read(String name, Format.Sink sink) throws IOException, InterruptedException {
        if (isSocket(name)) new RisSocket(URI.create(name), risFilter, this::log).follow(input.newFormat(print), sink);
        else if (name.equals(STANDARD_INPUT)) TextInput.read("standard input", System.in, input.newFormat(print), sink);
        else TextInput.read(name, progress.watch(Path.of(name)), input.newFormat(print), sink);
    }

    private Nodes nodes() throws IOException {
        if (nodes.isEmpty()) throw new MalformedException("name the site's ingest nodes with --to, or use --print");
        return Nodes.fromOptions(nodes, tokenFile, authority);
    }

    private void closeOnSignal(StreamWriter writer) {
        try {
            writer.close();
        } catch (IOException e) {
            log(String.valueOf(e.getMessage()));
        }
    }

    private static List<@Nullable Object> stamped(List<@Nullable Object> values) {
        if (values.getFirst() == null) values.set(0, System.currentTimeMillis());
        return values;
    }

    private static boolean isSocket(String name) {
        return name.startsWith("ws://") || name.startsWith("wss://");
    }

    private void log(String message) {
        spec.commandLine().getErr().println("braid agent: " + message);
    }
}
