package dev.braid.agent.kafka;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.Parcel;
import dev.braid.client.ParcelWriter;
import dev.braid.client.StreamWriter;
import dev.braid.platform.PropertiesFile;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/**
 * Saves each row of a topic once, a {@link Parcel} at a time. It commits a parcel's label to the group before it sends the parcel,
 * and the next commit moves the offsets past it. So any agent can go on from the group alone. See journal/kafka-parcels.md.
 */
public final class TopicReader implements ParcelInput {
    private interface Step {
        void take() throws IOException, ExecutionException, InterruptedException;
    }

    private static final Duration RETRY = Duration.ofSeconds(1);

    /** From a successor's joining to its first commit, which says that it is one. */
    private static final Duration TAKING_OVER = Duration.ofSeconds(2);

    private static final long STOPPING_SECONDS = 30;

    private final TopicOptions options;
    private final Path spool;
    private final Consumer<String> log;
    private final Properties settings;
    private final CountDownLatch ended = new CountDownLatch(1);
    private @Nullable Admin admin;
    private @Nullable Tenure tenure;
    private Tenure.@Nullable Title title;
    private @Nullable String topicId;
    private @Nullable Checkpoint start;
    private long movedUntil;
    private boolean hasRead;
    private volatile boolean isStopping;

    /** Waits for the brokers, takes the group over, and waits until the last agent has left the spool. It needs no site. */
    public TopicReader(TopicOptions options, Path spool, Consumer<String> log)
            throws IOException, InterruptedException {
        this.options = options;
        this.spool = spool;
        this.log = log;
        settings = PropertiesFile.read(options.settings);
        settings.setProperty("bootstrap.servers", options.brokers);
        settings.putIfAbsent("request.timeout.ms", "10000");
        settings.putIfAbsent("default.api.timeout.ms", settings.getProperty("request.timeout.ms"));
        patiently(this::takeOver);
        for (; ParcelWriter.isInUse(spool); Thread.sleep(RETRY))
            log.accept("waiting for another agent to leave " + spool);
    }

    @Override
    public void follow(ParcelWriter writer, Feed feed) throws IOException, InterruptedException {
        try {
            patiently(() -> {
                if (tenure == null) takeOverAgain(writer);
                read(Objects.requireNonNull(tenure), Objects.requireNonNull(start), writer, feed);
            });
        } finally {
            if (tenure != null) tenure.leave();
            ended.countDown();
        }
    }

    /** Waits a while for the last parcel, so that the offsets show all that is saved. */
    @Override
    public boolean stop() throws InterruptedException {
        isStopping = true;
        return ended.await(STOPPING_SECONDS, TimeUnit.SECONDS);
    }

    /** Its first commit changes only the epoch, and gives a new group its start. */
    private void takeOver() throws IOException, ExecutionException, InterruptedException {
        var held = new Tenure(admin(), settings, options, spool);
        tenure = held;
        if (topicId == null) topicId = held.topicId;
        Checkpoint found = held.begin(title, topicId);
        start = found;
        movedUntil = Math.max(movedUntil, found.movedUntil());
        // The spool of release 0.6 has records that the offsets are about to pass.
        if (found.note() == null && StreamWriter.hasUnsentRows(spool)) return;
        commit(held, Checkpoint.READING, found.partitions(), found.parcel(), found.ends(), coverageOf(found));
    }

    /**
     * An agent that has lost its brokers tells the site not to wait. One that has lost its whole network must not, since the site may
     * be holding its windows. So the site has to answer first, and the brokers have to fail after that.
     */
    private void takeOverAgain(ParcelWriter writer) throws IOException, ExecutionException, InterruptedException {
        boolean mayPause = writer.awaitedFrom() > 0 && writer.reachesSite();
        try {
            if (mayPause) Tenure.describePromptly(admin(), options);
            takeOver();
        } catch (KafkaException | ExecutionException e) {
            if (mayPause) writer.pause();
            throw e;
        }
    }

    private Admin admin() {
        if (admin == null) admin = Admin.create(settings);
        return admin;
    }

    private static Tenure.Coverage coverageOf(Checkpoint found) {
        return found.note() instanceof Checkpoint.Note last && !found.state().equals(Checkpoint.STOPPED)
                ? new Tenure.Coverage(last.site(), last.source(), last.coveredUntil())
                : new Tenure.Coverage("", "", 0);
    }

    private void read(Tenure held, Checkpoint from, ParcelWriter writer, Feed feed)
            throws IOException, ExecutionException, InterruptedException {
        writer.followMoved(movedUntil);
        movedUntil = writer.movedUntil();
        var saved = new TreeMap<>(from.partitions());
        if (from.parcel() instanceof Parcel.Label label && !from.ends().isEmpty()) {
            var starts = new TreeMap<>(saved);
            starts.keySet().retainAll(from.ends().keySet());
            writer.finish(label, new TopicRows(held, options.topic, starts, feed).fetchUpTo(from.ends()));
            saved.putAll(from.ends());
        }
        writer.sendLeftovers();
        var rows = new TopicRows(held, options.topic, saved, feed);
        var input = new Topic(held, rows, saved, writer, feed);
        Tenure.Coverage last = coverageOf(from);
        if (!hasRead) writer.goOnFrom(last.until());
        // This source holds the windows before the last one lets them go.
        writer.ask(input);
        // Only now is the site sure to be known.
        boolean isOwn = last.site().equals(writer.site()) && last.source().equals(writer.source());
        if (!isOwn && !hasRead && !last.site().isEmpty()) writer.endRun(last.site(), last.source(), last.until());
        hasRead = true;
        while (!isStopping) {
            rows.fetch(writer);
            writer.send(input);
            saved.putAll(rows.places);
        }
        writer.pause();
        input.commit(writer.awaitedFrom() == 0 ? Checkpoint.STOPPED : Checkpoint.READING, null, writer.awaitedFrom());
    }

    private void commit(
            Tenure held,
            String state,
            Map<Integer, Place> saved,
            Parcel.@Nullable Label parcel,
            Map<Integer, Place> ends,
            Tenure.Coverage coverage)
            throws IOException {
        held.commit(state, saved, parcel, ends, coverage, movedUntil);
        title = held.title();
    }

    /** The topic as a writer's input. */
    private final class Topic implements ParcelWriter.Input {
        private final Tenure held;
        private final TopicRows rows;
        private final Map<Integer, Place> saved;
        private final ParcelWriter writer;
        private final Feed feed;

        Topic(Tenure held, TopicRows rows, Map<Integer, Place> saved, ParcelWriter writer, Feed feed) {
            this.held = held;
            this.rows = rows;
            this.saved = saved;
            this.writer = writer;
            this.feed = feed;
        }

        @Override
        public long readUntil() {
            return rows.readUntil();
        }

        @Override
        public void fill(Parcel parcel) {
            feed.checkColumns();
            rows.fill(parcel);
        }

        @Override
        public void store(Parcel.Label label) throws IOException {
            commit(Checkpoint.READING, label, label.from() < label.until() ? label.from() : writer.awaitedFrom());
        }

        void commit(String state, Parcel.@Nullable Label label, long awaitedFrom) throws IOException {
            var ends = new TreeMap<>(rows.places);
            ends.entrySet().removeAll(saved.entrySet());
            TopicReader.this.commit(
                    held, state, saved, label, ends, new Tenure.Coverage(writer.site(), writer.source(), awaitedFrom));
        }
    }

    private void patiently(Step step) throws IOException, InterruptedException {
        while (!isStopping) {
            long began = System.nanoTime();
            try {
                step.take();
                return;
            } catch (KafkaException | ExecutionException e) {
                if (!hasCause(e, TopicReader::mayPass)) throw leaving(refusal(e));
                log.accept(refusal(e).getMessage() + "; still trying");
                abandon();
                boolean isFenced = hasCause(e, FencedInstanceIdException.class::isInstance);
                Thread.sleep(isFenced ? TAKING_OVER : RETRY.minusNanos(System.nanoTime() - began));
            } catch (MalformedException e) {
                throw leaving(e);
            }
        }
    }

    /** With its connections, which may hang long after a cut has healed. */
    private void abandon() {
        if (tenure != null) tenure.abandon();
        if (admin != null) admin.close(Duration.ZERO);
        tenure = null;
        admin = null;
    }

    private MalformedException leaving(MalformedException cause) {
        if (tenure != null) tenure.leave();
        tenure = null;
        return cause;
    }

    /** A fence proves no successor, since a broker that has lost the end of its log goes back to an earlier member. */
    private static boolean mayPass(Throwable failure) {
        return failure instanceof RetriableException
                || failure instanceof CommitFailedException
                || failure instanceof RebalanceInProgressException
                || failure instanceof FencedInstanceIdException
                // Kafka has no type for a name that doesn't resolve, as a stopped container's doesn't.
                || (failure instanceof ConfigException
                        && String.valueOf(failure.getMessage()).startsWith("No resolvable"));
    }

    private static boolean hasCause(Throwable failure, Predicate<Throwable> test) {
        return test.test(failure) || (failure.getCause() instanceof Throwable cause && hasCause(cause, test));
    }

    private MalformedException refusal(Throwable failure) {
        return switch (failure) {
            case UnknownTopicOrPartitionException _ -> new MalformedException("Kafka has no topic " + options.topic);
            case FencedInstanceIdException _ ->
                new MalformedException("Kafka has given the group " + options.group + " to another member");
            case Throwable _ when failure.getCause() instanceof Throwable cause -> refusal(cause);
            default -> new MalformedException("Kafka: " + failure.getMessage());
        };
    }
}
