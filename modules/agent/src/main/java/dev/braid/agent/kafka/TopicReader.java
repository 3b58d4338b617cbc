package dev.braid.agent.kafka;

import dev.braid.agent.formats.ParcelInput;
import dev.braid.client.BatchSender;
import dev.braid.client.Parcel;
import dev.braid.client.RefusedException;
import dev.braid.client.StreamWriter;
import dev.braid.platform.PropertiesFile;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.common.KafkaException;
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

    /** Between two parcels, and for each of a parcel's carriers, which the site must remember. */
    private static final long PACE_MILLIS = 100;

    private static final Duration RETRY = Duration.ofSeconds(1);
    private static final long STOPPING_SECONDS = 30;

    private final TopicOptions options;
    private final Path spool;
    private final BatchSender sender;
    private final StreamWriter.Listener listener;
    private final Feed feed;
    private final Properties settings;
    private final CountDownLatch ended = new CountDownLatch(1);
    private final Set<String> ownMembers = new HashSet<>();
    private @Nullable Admin admin;
    private @Nullable Tenure tenure;
    private @Nullable Checkpoint start;
    private boolean recentAreSaved;
    private volatile boolean isStopping;

    /** Waits for the brokers, and takes the group over. That must come before the source's writer covers any time. */
    public TopicReader(TopicOptions options, Path spool, BatchSender sender, StreamWriter.Listener listener, Feed feed)
            throws IOException, InterruptedException {
        this.options = options;
        this.spool = spool;
        this.sender = sender;
        this.listener = listener;
        this.feed = feed;
        settings = PropertiesFile.read(options.settings);
        settings.setProperty("bootstrap.servers", options.brokers);
        settings.putIfAbsent("request.timeout.ms", "10000");
        settings.putIfAbsent("default.api.timeout.ms", settings.getProperty("request.timeout.ms"));
        patiently(this::takeOver);
        if (!Objects.requireNonNull(tenure).hasOwnSpool) endPredecessor(Objects.requireNonNull(start));
    }

    @Override
    public void follow(StreamWriter writer) throws IOException, InterruptedException {
        try {
            writer.pause();
            // The spool of an earlier release has records that the offsets are about to pass.
            while (writer.unsentBytes() > 0) Thread.sleep(10);
            patiently(() -> {
                try {
                    if (tenure == null) takeOver();
                    read(Objects.requireNonNull(tenure), Objects.requireNonNull(start), writer);
                } finally {
                    writer.pause();
                }
            });
        } finally {
            if (tenure != null) tenure.leave();
            ended.countDown();
        }
    }

    /** Waits a while for the last parcel, so that the offsets show all that is saved. */
    @Override
    public void stop() throws InterruptedException {
        isStopping = true;
        if (!ended.await(STOPPING_SECONDS, TimeUnit.SECONDS)) feed.log("the next run finishes the last records");
    }

    private void takeOver() throws IOException, ExecutionException, InterruptedException {
        if (admin == null) admin = Admin.create(settings);
        tenure = new Tenure(admin, settings, options, spool);
        start = tenure.begin(ownMembers);
        recentAreSaved =
                start.parcel() instanceof Parcel.Label parcel && Parcel.settle(parcel, sender, listener::delayed);
    }

    /** An agent that is gone with its spool can't tell the site not to wait for it. */
    private void endPredecessor(Checkpoint found) throws InterruptedException {
        if (!(found.note() instanceof Checkpoint.Note last)
                || found.state().equals(Checkpoint.STOPPED)
                || last.site().isEmpty()) return;
        // If it is alive, it stops meanwhile. It may have this source's name.
        Thread.sleep(RETRY.multipliedBy(2));
        Parcel.endRun(sender, last.site(), last.source(), last.coveredUntil() - 1, listener::delayed);
    }

    private void read(Tenure held, Checkpoint from, StreamWriter writer)
            throws IOException, ExecutionException, InterruptedException {
        var saved = new TreeMap<>(from.partitions());
        if (from.note() instanceof Checkpoint.Note last) writer.follow(last.coveredUntil());
        if (from.parcel() instanceof Parcel.Label label) {
            writer.follow(label.until());
            var starts = new TreeMap<>(saved);
            starts.keySet().retainAll(from.ends().keySet());
            var again = new TopicRows(held, options.topic, starts, feed);
            again.fetchUpTo(from.ends());
            writer.repack(label, recentAreSaved, again::fill).sendLate(listener);
            saved.putAll(from.ends());
        }
        var rows = new TopicRows(held, options.topic, saved, feed);
        held.commit(Checkpoint.READING, saved, null, Map.of(), writer);
        while (!isStopping) {
            writer.throwAnyFailure();
            if (rows.isEmpty()) rows.fetch();
            writer.resume();
            if (rows.isEmpty()) held.commit(Checkpoint.READING, saved, null, Map.of(), writer);
            else sendParcel(held, rows, saved, writer);
        }
        held.commit(Checkpoint.STOPPED, saved, null, Map.of(), writer);
    }

    private void sendParcel(Tenure held, TopicRows rows, Map<Integer, Place> saved, StreamWriter writer)
            throws IOException, InterruptedException {
        Parcel parcel = writer.pack(rows::fill);
        Parcel.Label label = parcel.label();
        var ends = new TreeMap<>(rows.places);
        ends.entrySet().removeAll(saved.entrySet());
        try {
            held.commit(Checkpoint.READING, saved, label, ends, writer);
        } catch (KafkaException | IOException e) {
            // The site is waiting for that span.
            Parcel.settle(label, sender, listener::delayed);
            throw e;
        }
        try {
            parcel.sendRecent(listener);
        } catch (RefusedException refusal) {
            if (refusal.blamesContent()) held.commit(Checkpoint.READING, saved, label.unsent(), ends, writer);
            throw refusal;
        }
        parcel.sendLate(listener);
        saved.putAll(ends);
        long pace = Math.max(label.until() - label.packedMillis(), PACE_MILLIS * Math.max(1, parcel.carriers()));
        Thread.sleep(Math.clamp(label.packedMillis() + pace - System.currentTimeMillis(), 0, RETRY.toMillis()));
    }

    private void patiently(Step step) throws IOException, InterruptedException {
        while (!isStopping)
            try {
                step.take();
                return;
            } catch (KafkaException | ExecutionException e) {
                if (!mayPass(e)) throw leaving(refusal(e));
                feed.log(refusal(e).getMessage() + "; still trying");
                if (tenure != null) tenure.abandon();
                tenure = null;
                Thread.sleep(RETRY);
            } catch (MalformedException e) {
                throw leaving(e);
            }
    }

    private MalformedException leaving(MalformedException cause) {
        if (tenure != null) tenure.leave();
        tenure = null;
        return cause;
    }

    private static boolean mayPass(Throwable failure) {
        return failure instanceof RetriableException
                || failure instanceof CommitFailedException
                || failure instanceof RebalanceInProgressException
                || (failure.getCause() instanceof Throwable cause && mayPass(cause));
    }

    private MalformedException refusal(Throwable failure) {
        return switch (failure) {
            case UnknownTopicOrPartitionException _ -> new MalformedException("Kafka has no topic " + options.topic);
            case FencedInstanceIdException _ ->
                new MalformedException("another agent has taken over the group " + options.group);
            case Throwable _ when failure.getCause() instanceof Throwable cause -> refusal(cause);
            default -> new MalformedException("Kafka: " + failure.getMessage());
        };
    }
}
