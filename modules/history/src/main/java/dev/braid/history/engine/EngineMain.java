package dev.braid.history.engine;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.util.Native;
import dev.braid.history.dialect.Dialect;
import dev.braid.history.job.Answer;
import dev.braid.history.job.Damaged;
import dev.braid.history.job.EngineProcess;
import dev.braid.history.job.Job;
import dev.braid.history.job.QuestionInputs;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Span;
import dev.braid.wire.WireWriter;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Takes jobs from its standard input, and ends when that does. Each job gets a database of its own, unless the kept one suits it. */
public final class EngineMain {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Path OWN_STATUS = Path.of("/proc/self/status");

    /** The JVM, DuckDB's code, and what DuckDB doesn't count. */
    private static final long OVERHEAD_BYTES = 400 << 20;

    /** By how much the process may grow while it keeps one database, with all that questions leave in it. */
    private static final long MOST_KEPT_BYTES = 128 << 20;

    /** What an error tells of the translation, or of a function's code. */
    private static final Pattern TRACES =
            Pattern.compile("(?s)^Invalid Input Error: ([a-z.]+\\.[A-Z]\\w+: )?|\\s*\n(LINE \\d|\tat ).*");

    private static final long WATCH_MILLIS = 20;
    private static final long PROGRESS_MILLIS = 250;

    private final long memoryBytes;
    private final int threads;
    private final Database parser;
    private final BlockingQueue<byte[]> jobs = new ArrayBlockingQueue<>(1);
    private final DataOutputStream replies =
            new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
    private final WindowNotes.Memory notes = new WindowNotes.Memory();
    private @Nullable Database next;
    private @Nullable KeptDatabase kept;
    private long bytesBeforeKept;

    /** That of the last job which had one. */
    private volatile Database current;

    private volatile boolean working;

    private EngineMain(long memoryBytes, int threads, Path unpacked) throws IOException, SQLException {
        this.memoryBytes = memoryBytes;
        this.threads = threads;
        // The driver and zstd unpack 70 MB of code there, which a killed process would leave behind.
        try (var _ = new Scratch(unpacked)) {
            parser = new Database(memoryBytes, 1);
            Native.load();
        }
        FileCalls.install();
        Macros.createAll(parser);
        parser.confineTo(null);
        current = parser;
        next = new Database(memoryBytes, threads);
    }

    public static void main(String[] arguments) throws IOException, SQLException, InterruptedException {
        new EngineMain(Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]), Path.of(arguments[2])).serve();
    }

    private void serve() throws IOException, SQLException, InterruptedException {
        Thread.ofPlatform().daemon().start(this::reportProgress);
        Thread.ofPlatform().daemon().start(this::readJobs);
        if (Files.exists(OWN_STATUS)) {
            // If the machine runs out of memory, the kernel picks this process before the node.
            Files.writeString(OWN_STATUS.resolveSibling("oom_score_adj"), "1000");
            Thread.ofPlatform().daemon().start(this::watchMemory);
        }
        send(reply(EngineProcess.Reply.STARTED));
        while (true) {
            Job job = JSON.readValue(jobs.take(), Job.class);
            working = true;
            WireWriter reply = attempt(job);
            working = false;
            send(reply);
            if (kept != null && residentBytes() > bytesBeforeKept + MOST_KEPT_BYTES) dropKept();
            if (next != null) continue;
            if (kept == null || current != kept.database) current.close();
            next = new Database(memoryBytes, threads);
        }
    }

    private Database fresh() {
        current = Objects.requireNonNull(next);
        next = null;
        return current;
    }

    private void dropKept() throws SQLException {
        if (kept != null) kept.database.close();
        kept = null;
    }

    private static WireWriter reply(EngineProcess.Reply kind) {
        return new WireWriter().u8(kind.ordinal());
    }

    private synchronized void send(WireWriter reply) {
        try {
            replies.writeInt(reply.size());
            replies.write(reply.array(), 0, reply.size());
            replies.flush();
        } catch (IOException _) {
            // The node has gone.
            Runtime.getRuntime().halt(0);
        }
    }

    private WireWriter attempt(Job job) throws SQLException, IOException {
        Unanswered refusal;
        try {
            WireWriter result = reply(EngineProcess.Reply.RESULT);
            runVerified(job, result);
            return result;
        } catch (Damaged e) {
            dropKept();
            return reply(EngineProcess.Reply.DAMAGE).list(e.pieceNames(), WireWriter::text);
        } catch (SQLException e) {
            if (kept != null && current == kept.database) dropKept();
            refusal = refusalOf(e, job);
        } catch (Unanswered e) {
            refusal = e;
        }
        return reply(EngineProcess.Reply.REFUSAL).u8(refusal.why().ordinal()).text(refusal.reason());
    }

    private void runVerified(Job job, WireWriter result) throws SQLException, IOException {
        try (JobFiles files = JobFiles.begin(job instanceof Job.Pack)) {
            try {
                run(job, result);
            } finally {
                files.requireSound();
            }
        }
    }

    private void run(Job job, WireWriter result) throws SQLException, IOException {
        switch (job) {
            case Job.Check(Job.Text text) -> result.bytes(JSON.writeValueAsBytes(outline(text)));
            case Job.Select select -> answer(select).writeTo(result);
            case Job.Divide divide -> {
                var question = Translated.in(fresh(), parser, divide.text(), divide.relations());
                result.bytes(JSON.writeValueAsBytes(new Divider(current, question, divide).split()));
            }
            case Job.Part part ->
                Parts.write(fresh(), new Syntax(parser, part.text().sql()), part)
                        .writeTo(result);
            case Job.Pack pack -> FilePacker.pack(fresh(), pack).writeTo(result);
        }
    }

    private Answer answer(Job.Select job) throws SQLException, IOException {
        if (Catalogs.questionIn(parser, job.text().sql()) instanceof Syntax syntax)
            return new Selection(fresh(), null, job).aboutCatalog(syntax);
        if (!KeptDatabase.suits(job)) return new Selection(fresh(), null, job).answer(parser, notes);
        if (kept == null || !kept.canTake(job)) {
            dropKept();
            bytesBeforeKept = residentBytes();
            kept = new KeptDatabase(fresh(), job, memoryBytes);
        }
        current = kept.database;
        return new Selection(current, kept, job).answer(parser, notes);
    }

    private QuestionInputs outline(Job.Text text) throws SQLException, IOException {
        if (Catalogs.questionIn(parser, text.sql()) instanceof Syntax syntax)
            return new QuestionInputs(List.of(), !syntax.catalogNames().isEmpty());
        var reads = new TreeMap<String, Span>(String.CASE_INSENSITIVE_ORDER);
        for (Dialect.Read read : Dialect.reads(text.sql(), Scans.TIME, text.nowMillis())) {
            Reading reading = Reading.allIn(new Syntax(parser, read.sql())).getFirst();
            reads.merge(read.relation(), QuestionSpans.of(parser, reading, Scans.TIME), Span::around);
        }
        return new QuestionInputs(
                reads.entrySet().stream()
                        .map(read -> new QuestionInputs.Read(read.getKey(), read.getValue()))
                        .toList(),
                false);
    }

    private void reportProgress() {
        try {
            while (true) {
                Thread.sleep(PROGRESS_MILLIS);
                synchronized (this) {
                    if (working)
                        send(reply(EngineProcess.Reply.PROGRESS).i64(Double.doubleToLongBits(current.progress())));
                }
            }
        } catch (InterruptedException _) {
            Runtime.getRuntime().halt(1);
        }
    }

    private Unanswered refusalOf(SQLException failure, Job job) {
        String message = String.valueOf(failure.getMessage());
        if (job instanceof Job.Select select) message = message.replace(select.directory(), "");
        if (job instanceof Job.Part part) message = message.replace(part.directory(), "");
        // The driver gives no code.
        if (message.contains("Out of Memory Error"))
            return new Unanswered(
                    Cause.TOO_COSTLY,
                    "it needs over " + (memoryBytes >> 20) + " MiB of memory; ask about less at a time");
        if (message.contains("Data Corruption Error"))
            return new Unanswered(Cause.UNAVAILABLE, "a scratch file of this question was damaged; ask again");
        if (message.contains("Division by zero")) message = "division by zero; divide by nullif(…, 0) to get null";
        message = TRACES.matcher(message).replaceAll("");
        return new Unanswered(Cause.BAD_SQL, message.substring(0, Math.min(message.length(), 2000)));
    }

    /** On a thread of its own, so that a job doesn't outlive its node. */
    private void readJobs() {
        try {
            var in = new DataInputStream(System.in);
            while (true) jobs.put(in.readNBytes(in.readInt()));
        } catch (IOException | InterruptedException _) {
            Runtime.getRuntime().halt(0);
        }
    }

    /** DuckDB's own limit leaves out strings and lists that are being built. */
    private void watchMemory() {
        try {
            while (true) {
                Thread.sleep(WATCH_MILLIS);
                if (working && residentBytes() > memoryBytes + memoryBytes / 4 + OVERHEAD_BYTES)
                    Runtime.getRuntime().halt(EngineProcess.OUT_OF_MEMORY);
            }
        } catch (IOException | InterruptedException _) {
            Runtime.getRuntime().halt(1);
        }
    }

    private static long residentBytes() throws IOException {
        for (String line : Files.readAllLines(OWN_STATUS))
            if (line.startsWith("VmRSS:")) return Long.parseLong(line.replaceAll("\\D", "")) << 10;
        return 0;
    }
}
