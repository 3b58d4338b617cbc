package dev.braid.agent.kafka;

import dev.braid.agent.kafka.ConsumerGroup.Committed;
import dev.braid.agent.kafka.ConsumerGroup.State;
import dev.braid.agent.kafka.TopicPosition.Place;
import dev.braid.client.SavedRows;
import dev.braid.client.SavedRows.Tail;
import dev.braid.client.StreamWriter;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.jspecify.annotations.Nullable;

/** One run's hold on a topic: where it goes on, and that no other agent reads for the same group. See journal/neighbours.md. */
final class Tenure {
    private final Admin admin;
    private final TopicOptions options;
    private final StreamWriter writer;
    private final SavedRows savedRows;
    private final Consumer<MalformedException> complaints;
    private final ConsumerGroup group;
    private final Map<Integer, Place> endsAtTakeOver = new TreeMap<>();
    private @Nullable TakeOver takeOver;

    /** Earlier batches have the position of the last run, which this one may not have gone on from. */
    private long begunMillis;

    Tenure(
            Admin admin,
            TopicOptions options,
            StreamWriter writer,
            SavedRows savedRows,
            Consumer<MalformedException> complaints) {
        this.savedRows = savedRows;
        this.complaints = complaints;
        this.admin = admin;
        this.options = options;
        this.writer = writer;
        group = new ConsumerGroup(admin, options.group, options.topic);
    }

    /** Returns where to go on, which the writer keeps with its batches from now on. Change it only under the writer's lock. */
    TopicPosition begin() throws IOException, ExecutionException, InterruptedException {
        // An earlier try may have got as far as covering time, which a take-over would mistake for the lost agent's
        // doing.
        writer.pause();
        List<Path> refused = writer.refusedBeforePosition();
        // Some may have been saved before they expired, and later batches may have been, so no offset is right by
        // itself.
        if (!refused.isEmpty())
            throw new MalformedException("the site has refused records of " + options.topic + ", which are in "
                    + refused.size() + " files such as " + refused.getFirst()
                    + ". Move those away to go on without them."
                    + " To read them again, also run kafka-consumer-groups --reset-offsets --to-current for the group "
                    + options.group + "; any later records that were saved then count twice");
        TopicDescription topic = describe();
        String id = topic.topicId().toString();
        Optional<TopicPosition> lastRun = TopicPosition.parse(writer.spooledPosition())
                .filter(kept -> kept.isOf(options.topic, id) && kept.group().equals(options.group));
        TopicPosition position = lastRun.filter(kept -> kept.topicId().equals(id))
                .map(kept -> new TopicPosition(options.topic, id, kept.group(), kept.reader(), kept.partitions()))
                .orElse(new TopicPosition(
                        options.topic, id, options.group, UUID.randomUUID().toString(), new TreeMap<>()));
        Map<Integer, Committed> offsets = group.read(id);
        var lostTails = new HashSet<List<Tail>>();
        List<Tail> ownTails = null;
        for (Map.Entry<Integer, Committed> entry : offsets.entrySet()) {
            Committed committed = entry.getValue();
            Place own = position.partitions().get(entry.getKey());
            boolean isOwn = committed.reader().equals(position.reader());
            boolean isResumed = isOwn && committed.state() == State.TAKING_OVER;
            boolean spoolKnowsMore = isOwn && !isResumed && own != null && !own.isBefore(committed.place());
            boolean isLost = committed.state().mayLag() && !spoolKnowsMore;
            if (isLost && !isResumed && !committed.reader().equals(options.takenOver))
                throw new MalformedException("an agent with another spool reads for the group " + options.group
                        + ", or didn't stop cleanly. Use that spool. If it is lost, give --take-over "
                        + committed.reader());
            if (isLost) lostTails.add(committed.tails());
            else if (committed.state().mayLag()) ownTails = committed.tails();
            if (own == null || isLost || own.isBefore(committed.place()) || committed.state() == State.SET)
                position.partitions().put(entry.getKey(), committed.place());
        }
        // A partition or topic that was made since the last run has only new records.
        boolean skipsThePast = lastRun.isEmpty() && position.partitions().isEmpty() && !options.fromBeginning;
        for (int partition = 0; partition < topic.partitions().size(); partition++)
            if (!position.partitions().containsKey(partition))
                position.partitions()
                        .put(partition, place(partition, skipsThePast ? OffsetSpec.latest() : OffsetSpec.earliest()));
        if (!lostTails.isEmpty()) checkRecordsAreKept(position);
        takeOver = lostTails.isEmpty() ? null : new TakeOver(lostTails, options.group, writer, savedRows);
        if (takeOver != null)
            for (int partition : position.partitions().keySet())
                endsAtTakeOver.put(partition, place(partition, OffsetSpec.latest()));
        Tail next = writer.tail();
        List<Tail> tails = takeOver != null ? takeOver.tails : ownTails != null ? ownTails : List.of(next);
        begunMillis = next.fromMillis();
        // The spool first, or a crash would leave the group held by a reader that no spool knows.
        writer.keepPosition(position::text);
        var saved = new TreeMap<>(position.partitions());
        offsets.forEach((partition, committed) -> saved.put(partition, committed.place()));
        group.commit(
                new TopicPosition(options.topic, id, options.group, position.reader(), saved),
                takeOver != null ? State.TAKING_OVER : State.READING,
                tails);
        return position;
    }

    /** The saved row of a record that is gone would make a take-over pass over another record's equal row. */
    private void checkRecordsAreKept(TopicPosition position) throws ExecutionException, InterruptedException {
        for (Map.Entry<Integer, Place> next : position.partitions().entrySet())
            if (next.getValue().offset()
                    < place(next.getKey(), OffsetSpec.earliest()).offset()) throw recordsAreGone(next.getKey());
        var topic = new ConfigResource(ConfigResource.Type.TOPIC, options.topic);
        try {
            Config settings = admin.describeConfigs(List.of(topic))
                    .all()
                    .get()
                    .values()
                    .iterator()
                    .next();
            // A reader can't tell the gaps that compaction leaves from those of transactions.
            if (settings.get(TopicConfig.CLEANUP_POLICY_CONFIG) instanceof ConfigEntry policy
                    && policy.value().contains(TopicConfig.CLEANUP_POLICY_COMPACT))
                throw TakeOver.refusal(options.topic + " is compacted, so some may be gone", options.group);
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof AuthorizationException)) throw e;
            throw TakeOver.refusal(
                    "this agent needs DescribeConfigs on " + options.topic + ", to see that it isn't compacted",
                    options.group);
        }
    }

    /** Comes before the reader goes on beyond records that Kafka no longer has. */
    void checkMayPassLoss(int partition) {
        if (takeOver != null && takeOver.fail()) throw recordsAreGone(partition);
    }

    private MalformedException recordsAreGone(int partition) {
        return TakeOver.refusal(
                "Kafka has deleted records of " + options.topic + "-" + partition + " beyond the group's offset",
                options.group);
    }

    /** Commits what has been saved, and returns how many partitions the topic has. */
    int renew(TopicPosition position) throws IOException, ExecutionException, InterruptedException {
        TopicDescription topic = checkTopic(position);
        long unmatched = takeOver == null ? 0 : takeOver.check(position, endsAtTakeOver);
        if (unmatched > 0)
            complaints.accept(
                    new MalformedException(unmatched + " rows that the last agent saved, since no record gives them."
                            + " If it read them with other options or columns, they count twice"));
        commitSaved(position, State.READING);
        return topic.partitions().size();
    }

    /** Kafka takes offsets by a topic's name, so they would skip the first records of a new one with that name. */
    TopicDescription checkTopic(TopicPosition position) throws ExecutionException, InterruptedException {
        TopicDescription topic = describe();
        if (!topic.topicId().toString().equals(position.topicId()))
            throw new MalformedException(
                    options.topic + " was deleted and made again; start the agent again to read it from its beginning");
        return topic;
    }

    /** Comes after the writer is closed. */
    void end(TopicPosition position) throws IOException, ExecutionException, InterruptedException {
        checkTopic(position);
        commitSaved(position, writer.savedPosition().equals(writer.spooledPosition()) ? State.STOPPED : State.READING);
    }

    private void commitSaved(TopicPosition position, State state)
            throws IOException, ExecutionException, InterruptedException {
        if (group.read(position.topicId()).values().stream()
                .anyMatch(committed -> !committed.reader().equals(position.reader())))
            throw new MalformedException("another agent or program has moved the offsets of " + options.group);
        StreamWriter.Progress progress = writer.progress();
        if (progress.untilMillis() <= begunMillis || (takeOver != null && !takeOver.isDoneAt(progress))) return;
        TopicPosition saved = TopicPosition.parse(progress.position()).orElse(null);
        if (saved != null && saved.reader().equals(position.reader()))
            group.commit(saved, state, List.of(new Tail(writer.tail().source(), progress.untilMillis())));
    }

    private TopicDescription describe() throws ExecutionException, InterruptedException {
        return admin.describeTopics(List.of(options.topic))
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next();
    }

    private Place place(int number, OffsetSpec end) throws ExecutionException, InterruptedException {
        var partition = new TopicPartition(options.topic, number);
        var found = admin.listOffsets(Map.of(partition, end), new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
        return new Place(found.partitionResult(partition).get().offset(), 0, null);
    }
}
