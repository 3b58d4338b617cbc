package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.frame.Field;
import dev.braid.frame.Schema;
import dev.braid.platform.Progress;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import dev.braid.wire.Windows;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid export}. */
@Command(
        name = "export",
        description = "Writes a span of a stream's saved rows, from all sites, to a file for `braid run`.")
public final class ExportCommand implements Tool {
    private static final int SITES_AT_ONCE = 8;

    @Mixin
    Connection cluster;

    @Parameters(index = "0", paramLabel = "STREAM")
    String stream;

    @Parameters(index = "1", paramLabel = "FILE", description = "It is compressed if its name ends in .gz.")
    Path file;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "TIME",
            description = "The first window: its number, minus some seconds, or a time such as 2027-01-05T10:40:00Z.")
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The last window. Default: the newest that is due.")
    @Nullable
    String to;

    @Option(
            names = "--only",
            paramLabel = "COLUMN=VALUE",
            description = "Keeps the rows with this value, or with an address in this prefix. Also for source, site and"
                    + " region. Several values of one column are alternatives.")
    List<String> only = new ArrayList<>();

    @Option(
            names = "--without-site",
            paramLabel = "SITE",
            description = "Leaves out a site, such as one that is cut off.")
    List<String> withoutSites = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        long now = Windows.of(System.currentTimeMillis());
        long first = window("--from", from, now);
        long last = to == null ? now - 3 : window("--to", to, now);
        if (first > last) throw new MalformedException("--from is after --to");
        if (last >= now)
            throw new MalformedException("--to must be a window that has ended; the present one is " + now);
        // A site refuses windows that it hasn't sealed, and on an ordinary day it has by then.
        Thread.sleep(Math.max(0, Windows.deadlineMillis(last) - System.currentTimeMillis()));
        // A node that is cut off hasn't heard that its site was suspended.
        int status = cluster.seekCurrentCatalog();
        JsonNode definition = cluster.get("streams/" + Connection.escape(stream));
        var filter = new ExportFilter(definition, only);
        var heading = new ExportHeading(definition, filter, first, last);
        List<SiteExport> sites = sites(filter, heading);
        // Hidden, since `braid run` reads all other files of a directory.
        Path partial = Files.createTempFile(file.toAbsolutePath().getParent(), "." + file.getFileName(), ".partial");
        partial.toFile().deleteOnExit();
        var progress = new Progress("Exported", sites.size() * (last - first + 1));
        long rows;
        try (OutputStream out = Files.newOutputStream(partial)) {
            var job = new SiteExport.Job(
                    stream, schemaOf(definition), first, last, file.toString().endsWith(".gz"), out, progress);
            out.write(heading.bytes(job));
            rows = copy(sites, job);
        }
        sync(partial);
        Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        sync(partial.resolveSibling("."));
        cluster.show(
                Connection.object()
                        .put("rows", rows)
                        .put("sites", sites.size())
                        .put("from", first)
                        .put("to", last),
                _ -> Screen.print("Wrote %d rows of windows %d to %d, from %d sites, to %s."
                        .formatted(rows, first, last, sites.size(), file)));
        return status;
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Schema schemaOf(JsonNode stream) {
        return new Schema(stream.path("columns")
                .valueStream()
                .map(column -> new Field(
                        column.path("name").asText(),
                        Schema.parse("c " + column.path("type").asText())
                                .field(0)
                                .type(),
                        true))
                .toList());
    }

    private static long window(String option, String text, long now) {
        if (text.matches("-?[0-9]{1,11}")) return Long.parseLong(text) + (text.startsWith("-") ? now : 0);
        try {
            return OffsetDateTime.parse(text).toEpochSecond();
        } catch (DateTimeParseException _) {
            throw new MalformedException(option
                    + " takes seconds since the epoch, minus some seconds, or a time such as 2027-01-05T10:40:00Z");
        }
    }

    private List<SiteExport> sites(ExportFilter filter, ExportHeading heading) throws IOException {
        JsonNode all = cluster.catalog().path("sites");
        for (String name : withoutSites)
            if (all.valueStream().noneMatch(site -> site.path("name").asText().equals(name)))
                throw new MalformedException("--without-site: no site is named " + name);
        var exports = new ArrayList<SiteExport>();
        for (JsonNode site : all) {
            if (!texts(site.path("streams")).contains(stream) || !filter.admitsSite(site)) continue;
            boolean isLacking = withoutSites.contains(site.path("name").asText());
            heading.add(site, isLacking);
            if (!isLacking) exports.add(new SiteExport(site, cluster.clientFor(ingestAddresses(site, all)), filter));
        }
        if (exports.isEmpty()) throw new MalformedException("no site that passes the filters ingests " + stream);
        return exports;
    }

    /** A small site's trio includes nodes of its neighbours. */
    private static List<String> ingestAddresses(JsonNode site, JsonNode allSites) {
        List<String> members = texts(site.path("ingest").path(0));
        return allSites.valueStream()
                .flatMap(any -> any.path("nodes").valueStream())
                .filter(node -> members.contains(node.path("name").asText()))
                .map(node -> node.path("http").asText())
                .toList();
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).toList();
    }

    private static long copy(List<SiteExport> sites, SiteExport.Job job) throws IOException, InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(SITES_AT_ONCE);
        try {
            var done = new ExecutorCompletionService<Long>(threads);
            for (SiteExport site : sites) done.submit(() -> site.run(job));
            long rows = 0;
            for (int left = sites.size(); left > 0; left--) rows += done.take().get();
            return rows;
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) throw cause;
            throw new IllegalStateException(e);
        } finally {
            threads.shutdownNow();
        }
    }
}
