package dev.braid.agent.kafka;

import dev.braid.wire.MalformedException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Whether a topic is still the one with which a tenure began. Kafka takes offsets by a topic's name, so they would skip the first records
 * of a new one with that name. No record is sent until a check that began after its fetch has passed.
 */
final class TopicCheck {
    /** A turn of reading takes one or two. */
    private static final int RECENT_ROUND_TRIPS = 3;

    private final Admin admin;
    private final TopicOptions options;
    private final TopicDescription original;
    private @Nullable Future<TopicDescription> pending;
    private volatile long recentUntilNanos = System.nanoTime();
    private long passedUntilNanos = recentUntilNanos;

    TopicCheck(Admin admin, TopicOptions options, TopicDescription original) {
        this.admin = admin;
        this.options = options;
        this.original = original;
    }

    /** By the topic's id, which takes one round trip where its name takes two. */
    void begin() {
        long began = System.nanoTime();
        pending = admin.describeTopics(
                        TopicCollection.ofTopicIds(List.of(original.topicId())),
                        new DescribeTopicsOptions().timeoutMs((int) Tenure.SILENCE.toMillis()))
                .allTopicIds()
                .thenApply(found -> {
                    long now = System.nanoTime();
                    recentUntilNanos = now + Math.min(RECENT_ROUND_TRIPS * (now - began), Tenure.SILENCE.toNanos());
                    return found.values().iterator().next();
                });
    }

    /** Offsets that reach a new topic make the next run refuse to start. So every commit comes just after a check that has passed. */
    void passUnlessRecent() {
        if (!isRecent()) await();
        // There may have been none, or its answer may be from before a pause.
        if (!isRecent()) run();
    }

    private boolean isRecent() {
        return System.nanoTime() - passedUntilNanos < 0;
    }

    /** Throws if the check that has begun fails. */
    void await() {
        if (pending == null) return;
        TopicDescription topic;
        try {
            topic = answerTo(pending);
        } catch (ExecutionException e) {
            throw new KafkaException(e);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
        checkSame(original.topicId().toString(), topic.topicId().toString(), options);
        if (topic.partitions().size() > original.partitions().size())
            throw new TimeoutException(options.topic + " has gained partitions");
        pending = null;
        passedUntilNanos = recentUntilNanos;
    }

    static void checkSame(String topicId, String found, TopicOptions options) {
        if (!found.equals(topicId))
            throw new MalformedException(
                    options.topic + " was deleted and made again; start the agent again to read it from its beginning");
    }

    void run() {
        begin();
        await();
    }

    private TopicDescription answerTo(Future<TopicDescription> question)
            throws ExecutionException, InterruptedException {
        try {
            return question.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof TimeoutException) throw e;
            // Only the name says what has become of a topic whose id is unknown.
            return Tenure.describePromptly(admin, options);
        }
    }
}
