package dev.braid.agent;

import dev.braid.agent.formats.AtlasPings;
import dev.braid.agent.formats.AtlasTraceroutes;
import dev.braid.agent.formats.Avro;
import dev.braid.agent.formats.BgpDump;
import dev.braid.agent.formats.Csv;
import dev.braid.agent.formats.Format;
import dev.braid.agent.formats.Fping;
import dev.braid.agent.formats.JsonLines;
import dev.braid.agent.formats.Measurements;
import dev.braid.agent.formats.OtlpMetrics;
import dev.braid.agent.formats.PrefixFilter;
import dev.braid.agent.formats.RemoteWrite;
import dev.braid.agent.formats.RisLive;
import dev.braid.agent.formats.RouteChanges;
import dev.braid.agent.formats.Samples;
import dev.braid.agent.formats.SchemaRegistry;
import dev.braid.agent.formats.TextValues;
import dev.braid.agent.push.Protocol;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.wire.MalformedException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the agent reads, and the stream that it makes of it. */
final class InputOptions {
    private static final String FORMATS =
            "atlas, atlas-traceroute, ris-live, bgpdump, fping, jsonl, csv, avro, prometheus or otlp";

    @Option(names = "--format", required = true, paramLabel = "FORMAT", description = FORMATS + ".")
    String format;

    @Option(
            names = "--stream",
            description =
                    "The stream to feed. Default: route_changes for the routing formats, hops for traceroutes, and measurements for the others.")
    @Nullable
    String stream;

    @Option(
            names = "--columns",
            description = "For another stream than the default: its columns, as in 'ts TIMESTAMP, name VARCHAR'.")
    @Nullable
    String columns;

    @Option(
            names = "--field",
            paramLabel = "COLUMN=FIELD",
            description = "Takes a column from a field or label with another name, or from a path such as /result/rtt.")
    Map<String, String> fields = new LinkedHashMap<>();

    @Option(
            names = "--time-pattern",
            description = "The form of times that could be read two ways, such as 'dd/MM/yyyy HH:mm'.")
    @Nullable
    String timePattern;

    @Option(names = "--zone", defaultValue = "UTC", description = "The zone of times that name none. Default: UTC.")
    ZoneId zone;

    @Option(names = "--with-table", description = "Announce the routes of a bgpdump table snapshot.")
    boolean withTable;

    @Option(
            names = "--key",
            split = ",",
            paramLabel = "COLUMN",
            description =
                    "Keeps the order of rows that agree in these columns. Default: prefix and peer, if there are such.")
    List<String> key = new ArrayList<>();

    @Option(names = "--subscribe", description = "The filter of a live feed, as JSON. Default: everything.")
    @Nullable
    String filter;

    @Option(
            names = "--targets",
            paramLabel = "FILE",
            description = "For fping, in place of any INPUT: runs it on these addresses, one on each line.")
    @Nullable
    Path targets;

    @Option(
            names = "--period-ms",
            defaultValue = "1000",
            description = "How often each of the --targets is pinged. Default: ${DEFAULT-VALUE}.")
    int periodMillis;

    String stream() {
        if (stream != null) return stream;
        return isTraceroute() ? AtlasTraceroutes.STREAM : isRouting() ? RouteChanges.STREAM : Measurements.STREAM;
    }

    Schema schema() {
        if (isTraceroute()) return AtlasTraceroutes.SCHEMA;
        if (isRouting() && columns != null && RouteChanges.WITHOUT_PEER.encodesLike(columns))
            return RouteChanges.WITHOUT_PEER;
        if (!namesItsColumns() && protocol() == null) return isRouting() ? RouteChanges.SCHEMA : Measurements.SCHEMA;
        if (columns == null && stream().equals(Measurements.STREAM)) return Measurements.SCHEMA;
        if (columns == null && stream().equals(RouteChanges.STREAM)) return RouteChanges.SCHEMA;
        if (columns == null) throw new MalformedException("give the columns of " + stream() + " with --columns");
        Schema schema = Schema.parse(columns);
        if (!schema.field(0).name().equals("ts") || !schema.field(0).type().equals(Type.TIMESTAMP))
            throw new MalformedException("the first column must be ts TIMESTAMP");
        return schema;
    }

    /** @param keepsTimes false if the rows' times only set a replay's pace */
    Format newFormat(Schema schema, RouteChanges changes, boolean keepsTimes) {
        TextValues values = values(keepsTimes);
        if (!fields.isEmpty() && !format.equals("jsonl") && protocol() == null)
            throw new MalformedException("--field is for jsonl, avro, prometheus and otlp");
        return switch (format) {
            case "atlas" -> new AtlasPings(values);
            case "atlas-traceroute" -> new AtlasTraceroutes(values);
            case "ris-live" -> new RisLive(values, changes, PrefixFilter.of(filter));
            case "bgpdump" -> new BgpDump(values, changes, withTable);
            case "fping" -> new Fping(values);
            case "jsonl" -> objects(schema, values);
            case "prometheus" -> new RemoteWrite(samples(schema, values));
            case "otlp" -> new OtlpMetrics(samples(schema, values));
            case "avro" -> throw new MalformedException("avro is read from Kafka, so give --topic");
            case "csv" -> new Csv(RowPrinter.withSource(schema), values);
            default -> throw new MalformedException("--format must be " + FORMATS + ", not " + format);
        };
    }

    Format avro(Schema schema, SchemaRegistry registry) {
        return new Avro(registry, objects(schema, values(true)));
    }

    /** Null unless the format is sent to the agent. */
    @Nullable
    Protocol protocol() {
        return switch (format) {
            case "prometheus" -> Protocol.REMOTE_WRITE;
            case "otlp" -> Protocol.OTLP;
            default -> null;
        };
    }

    private JsonLines objects(Schema schema, TextValues values) {
        return new JsonLines(withFields(schema), values, fields);
    }

    private Samples samples(Schema schema, TextValues values) {
        Schema filled = withFields(schema);
        if (columns != null) return new Samples(filled, fields, values);
        if (!schema.equals(Measurements.SCHEMA) || !Set.of("target", "source").containsAll(fields.keySet()))
            throw new MalformedException(
                    "without --columns, only blackbox_exporter's pings are read, and --field names only target and source");
        return new Samples(null, fields, values);
    }

    private Schema withFields(Schema schema) {
        Schema filled = RowPrinter.withSource(schema);
        for (String column : fields.keySet())
            if (filled.indexOf(column) < 0) throw new MalformedException("--field: the stream has no column " + column);
        return filled;
    }

    TextValues values(boolean keepsTimes) {
        return new TextValues(timePattern, zone, keepsTimes);
    }

    LiveSocket.Dialect dialect() {
        return switch (format) {
            case "ris-live" -> LiveSocket.Dialect.ris(filter);
            case "atlas" -> LiveSocket.Dialect.atlas(filter);
            case "atlas-traceroute" ->
                LiveSocket.Dialect.atlas(
                        filter != null ? filter : "{\"streamType\": \"result\", \"type\": \"traceroute\"}");
            default -> throw new MalformedException("only ris-live and atlas can be read from a WebSocket");
        };
    }

    /** Whether a record's rows don't depend on the records before it. */
    boolean hasSeparateRecords() {
        return format.equals("jsonl") || format.equals("avro") || isAtlas();
    }

    /** Whether the rows are to have whatever columns the stream has gained. */
    boolean takesStreamsColumns() {
        return namesItsColumns() && columns == null;
    }

    private boolean namesItsColumns() {
        return format.equals("jsonl") || format.equals("csv") || format.equals("avro");
    }

    boolean isAtlas() {
        return format.equals("atlas") || isTraceroute();
    }

    private boolean isTraceroute() {
        return format.equals("atlas-traceroute");
    }

    boolean isRouting() {
        return format.equals("ris-live") || format.equals("bgpdump");
    }
}
