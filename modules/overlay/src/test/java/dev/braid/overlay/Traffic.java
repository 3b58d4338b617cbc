package dev.braid.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.NodeId;
import dev.braid.overlay.FrameStreams.Outlet;
import dev.braid.overlay.FrameStreams.Source;
import dev.braid.overlay.FrameStreams.Subscription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** Streams whose frame W exists from second W + 1 of the world on. Every delivery is checked and timed. */
final class Traffic {
    private final Globe globe;
    private final Map<String, Integer> frameBytes = new HashMap<>();
    final Map<String, List<Tap>> taps = new HashMap<>();
    final List<Reader> readers = new ArrayList<>();
    /** Nodes that answer no wants, that give other bytes, and the first window that each still has. */
    final Set<String> stuck = new HashSet<>(), liars = new HashSet<>();

    final Map<String, Long> keptFrom = new HashMap<>();

    final Map<String, Integer> windowsBehind = new HashMap<>();

    /** Streams made from now on get their frames up to this much later, as those of real stages do. */
    int staggerMillis;

    /** Whether windows have the numbers that the nodes' clocks give them, by which a sender tells a backlog. */
    boolean followsClocks;

    private final Map<String, Integer> lagMillis = new HashMap<>();
    private final Set<StreamKey> fetches = new HashSet<>();
    private final Map<String, Integer> swollenBytes = new HashMap<>();

    Traffic(Globe globe) {
        this.globe = globe;
        globe.run(1 - globe.world.nanos() % 1_000_000_000 / 1e9);
        tick();
    }

    private long millis() {
        return followsClocks ? globe.world.millis() : globe.millis();
    }

    long window() {
        return millis() / 1000;
    }

    Reader stream(int bytes, String receiver, String... senders) {
        return streamFrom(window(), bytes, receiver, senders);
    }

    Reader streamFrom(long from, int bytes, String receiver, String... senders) {
        var key = new StreamKey("1/stage/" + frameBytes.size());
        frameBytes.put(key.name(), bytes);
        lagMillis.put(key.name(), new SplittableRandom(frameBytes.size()).nextInt(staggerMillis + 1));
        for (String sender : senders) {
            if (taps.putIfAbsent(sender, new ArrayList<>()) != null) continue;
            globe.install(sender, overlay -> {
                taps.get(sender).clear();
                overlay.serve((wanted, outlet) ->
                        frameBytes.containsKey(wanted.name()) ? new Tap(sender, wanted, outlet) : null);
            });
        }
        return read(key, from, receiver, senders);
    }

    /** Fetches parts that all exist already. */
    Reader fetch(int parts, int bytes, String receiver, String... senders) {
        Reader reader = streamFrom(window() - parts, bytes, receiver, senders);
        reader.end = window();
        fetches.add(reader.key);
        return reader;
    }

    Reader read(StreamKey key, long from, String receiver, String... senders) {
        var reader = new Reader(key, receiver, from);
        readers.add(reader);
        reader.firstSender = senders[0];
        reader.senders = senders;
        for (String sender : senders)
            reader.distanceMillis = Math.max(
                    reader.distanceMillis,
                    globe.network.path(globe.machine(sender), globe.machine(receiver)).delayNanos / 1_000_000);
        globe.install(receiver, overlay -> {
            reader.subscription = overlay.subscribe(key, reader.next, Globe.ids(senders), reader);
            reader.subscription.allowBefore(Math.min(reader.end, reader.next + reader.ahead));
        });
        return reader;
    }

    /** Makes two frames in every 23 this large, as a burst of routing changes does. */
    void swell(Reader reader, int bytes) {
        swollenBytes.put(reader.key.name(), bytes);
    }

    /** The delays of all readers' windows from one on, sorted. A frame that has not come counts with its age. */
    static long[] delays(Collection<Reader> readers, long from) {
        return readers.stream()
                .flatMapToLong(reader -> reader.delays(from))
                .sorted()
                .toArray();
    }

    /** The readers' delays from a window on, less the farther sender's distance, sorted. */
    static long[] beyondTheDistance(List<Traffic.Reader> readers, long from) {
        return readers.stream()
                .flatMapToLong(reader -> reader.delays(from).map(millis -> millis - reader.distanceMillis))
                .sorted()
                .toArray();
    }

    static long percentile(long[] sorted, double percent) {
        return sorted[(int) Math.ceil(sorted.length * percent / 100) - 1];
    }

    private void tick() {
        globe.after(1, this::tick);
        for (int lag : new TreeSet<>(lagMillis.values())) globe.after(lag / 1000.0 + 1e-6, () -> answer(lag));
    }

    private void answer(int lag) {
        for (String node : new TreeSet<>(taps.keySet()))
            globe.machine(node).run(() -> {
                for (Tap tap : List.copyOf(taps.get(node))) if (lagMillis.get(tap.key.name()) == lag) tap.answer();
            });
    }

    /** The first window of a stream that doesn't exist yet. */
    private long window(StreamKey key) {
        return (millis() - lagMillis.get(key.name())) / 1000;
    }

    private byte[] frame(StreamKey key, long window) {
        int usual = frameBytes.get(key.name());
        int bytes = window % 23 < 2 ? swollenBytes.getOrDefault(key.name(), usual) : usual;
        return Globe.noise(key.name().hashCode() * 1000L + window, bytes);
    }

    final class Tap implements Source {
        final NavigableSet<Long> wanted = new TreeSet<>();
        final Outlet outlet;
        private final NavigableSet<Long> unanswered = new TreeSet<>();
        private final String node;
        private final StreamKey key;

        Tap(String node, StreamKey key, Outlet outlet) {
            this.node = node;
            this.key = key;
            this.outlet = outlet;
            taps.get(node).add(this);
        }

        @Override
        public void want(long window) {
            assertThat(wanted.add(window)).isTrue();
            unanswered.add(window);
            answer();
        }

        @Override
        public void unwant(long window) {
            assertThat(wanted.remove(window)).isTrue();
            unanswered.remove(window);
        }

        @Override
        public boolean isFetch() {
            return fetches.contains(key);
        }

        @Override
        public void close() {
            taps.get(node).remove(this);
        }

        /** Guesses at the window that is under way, rightly if the error is 0. */
        void guess(int error) {
            byte[] frame = frame(key, window(key));
            frame[0] += (byte) error;
            outlet.guess(window(key), frame);
        }

        void answer() {
            while (!stuck.contains(node)
                    && !unanswered.isEmpty()
                    && unanswered.first() < window(key) - windowsBehind.getOrDefault(node, 0)) {
                long window = unanswered.pollFirst();
                byte[] frame = frame(key, window);
                if (liars.contains(node)) frame[0]++;
                if (window < keptFrom.getOrDefault(node, Long.MIN_VALUE)) outlet.gone(window);
                else outlet.offer(window, frame);
            }
        }
    }

    final class Reader implements FrameStreams.Sink {
        final StreamKey key;
        final String node;
        final List<Long> mismatches = new ArrayList<>(), gone = new ArrayList<>(), guessed = new ArrayList<>();
        private final Map<Long, Long> delays = new HashMap<>();
        Subscription subscription;
        long next;
        int ahead = 5;
        long end = Long.MAX_VALUE;
        String firstSender;
        String[] senders;
        long distanceMillis;

        Reader(StreamKey key, String node, long from) {
            this.key = key;
            this.node = node;
            next = from;
        }

        @Override
        public void frame(long window, byte[] frame) {
            assertThat(window).isEqualTo(next++);
            if (!Arrays.equals(frame, Traffic.this.frame(key, window)))
                throw new AssertionError("wrong frame " + window);
            delays.put(window, age(window));
            subscription.allowBefore(Math.min(end, next + ahead));
        }

        @Override
        public void guess(long window, byte[] frame) {
            assertThat(window).isEqualTo(next);
            guessed.add(window);
        }

        @Override
        public void mismatch(long window, NodeId one, NodeId other) {
            mismatches.add(window);
        }

        @Override
        public void gone(long window) {
            gone.add(window);
        }

        LongStream delays(long from) {
            return LongStream.range(from, window(key)).map(window -> delays.getOrDefault(window, age(window)));
        }

        boolean crosses(String from, String to) {
            return globe.in(from).test(globe.machine(firstSender))
                    && globe.in(to).test(globe.machine(node));
        }

        long worst(long from) {
            return delays(from).max().orElseThrow();
        }

        private long age(long window) {
            return millis() - 1000 * (window + 1) - lagMillis.get(key.name());
        }
    }
}
