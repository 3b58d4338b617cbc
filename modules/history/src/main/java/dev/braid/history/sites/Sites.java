package dev.braid.history.sites;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.TrioInput;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.history.job.Caps;
import dev.braid.history.job.Job;
import dev.braid.history.job.Split;
import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import dev.braid.history.link.PeerRequests;
import dev.braid.history.rows.RowPast;
import dev.braid.history.store.Archives;
import dev.braid.history.store.Scratch;
import dev.braid.history.store.Shelf;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import java.util.stream.Collectors;

/** Gets the parts of a question from the trios, from whichever member of each can answer. */
public final class Sites {
    private static final long MOST_BYTES = 1L << 30;

    /** Those that another member may not share. */
    private static final Set<Cause> OF_ONE_MEMBER = Set.of(Cause.UNAVAILABLE, Cause.LACKS_A_SPAN, Cause.BEHIND);

    private final LiveCluster cluster;
    private final PeerRequests calls;
    private final Archives archives;
    private final Caps caps;

    /** By trio, so that a dead member costs only one question its wait. */
    private final Map<String, NodeId> lastAnswered = new ConcurrentHashMap<>();

    public Sites(LiveCluster cluster, PeerRequests calls, Archives archives, Caps caps) {
        this.cluster = cluster;
        this.calls = calls;
        this.archives = archives;
        this.caps = caps;
    }

    /** Whether this node now knows of every site, and of each one's streams. */
    public boolean areAllKnown() throws IOException, InterruptedException {
        return cluster.confirmCatalog();
    }

    /** A new trio takes no batch until it has a feed, and a removed site's rows have gone with it. */
    static List<String> openTriosOf(String site, Catalog catalog) {
        Set<String> opened = catalog.inputs().stream()
                .filter(input -> !input.removed())
                .map(TrioInput::trio)
                .collect(Collectors.toSet());
        return catalog.topology().site(site).trios().stream()
                .map(Trio::name)
                .filter(opened::contains)
                .toList();
    }

    /** Returns the files of each part. The first failure ends all the work. */
    public List<List<String>> gather(
            Split split, Job.Text text, Catalog catalog, Scratch scratch, DoubleConsumer progress)
            throws IOException, InterruptedException {
        var gathering = new Gathering(
                text,
                catalog,
                Math.clamp(archives.spareBytes() / 2, PartMaker.LEAST_BYTES, MOST_BYTES),
                new AtomicLong(),
                new ArrayList<>(),
                progress);

        var files = new ArrayList<List<String>>();
        for (Split.Part part : split.parts()) {
            files.add(new ArrayList<>());
            for (String site : part.sites())
                for (String trio : openTriosOf(site, catalog)) {
                    Path file = scratch.file("part-" + gathering.errands.size());
                    gathering.errands.add(
                            new Errand(gathering, part, catalog.topology().trio(trio), file));
                    files.getLast().add(file.toString());
                }
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var done = new ExecutorCompletionService<NodeId>(threads);
            try {
                for (Errand errand : gathering.errands) done.submit(errand::run);
                for (Errand _ : gathering.errands) done.take().get();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Unanswered refusal) throw refusal;
                throw new IOException(e.getCause());
            } finally {
                threads.shutdownNow();
            }
        }
        return files;
    }

    private record Gathering(
            Job.Text text,
            Catalog catalog,
            long mostBytes,
            AtomicLong bytes,
            List<Errand> errands,
            DoubleConsumer progress) {}

    /** One part from one trio. */
    private final class Errand {
        private final Gathering gathering;
        private final Split.Part part;
        private final Trio trio;
        private final Path file;
        private volatile double progress;

        /** Of its last download, which the next member's replaces. */
        private long countedBytes;

        Errand(Gathering gathering, Split.Part part, Trio trio, Path file) {
            this.gathering = gathering;
            this.part = part;
            this.trio = trio;
            this.file = file;
        }

        /** Returns the member that answered. */
        NodeId run() throws IOException, InterruptedException {
            var members = new ArrayList<>(trio.members());
            if (lastAnswered.get(trio.name()) instanceof NodeId last && members.remove(last)) members.addFirst(last);
            var refusals = new LinkedHashMap<NodeId, Unanswered>();
            for (boolean insists : List.of(false, true))
                for (NodeId member : members) {
                    if (refusals.get(member) instanceof Unanswered earlier && earlier.why() != Cause.BEHIND) continue;
                    try {
                        fetchFrom(member, insists);
                        if (RowPast.keepersOf(trio).contains(member)) lastAnswered.put(trio.name(), member);
                        return member;
                    } catch (Unanswered refusal) {
                        // The member may be cut off from its mates, so the next question begins with another.
                        if (refusal.why() == Cause.UNSEALED)
                            lastAnswered.put(trio.name(), members.get((members.indexOf(member) + 1) % members.size()));
                        if (!OF_ONE_MEMBER.contains(refusal.why()))
                            throw new Unanswered(refusal.why(), "at the site " + trio.site() + ": " + refusal.reason());
                        refusals.put(member, refusal);
                    }
                }
            var reasons = new StringBuilder("the site " + trio.site() + " can't give its rows of " + part.stream()
                    + ". To do without it, add: site <> '" + trio.site() + "'");
            refusals.forEach((member, refusal) ->
                    reasons.append(". ").append(member).append(": ").append(refusal.reason()));
            throw new Unanswered(Cause.LACKS_A_SPAN, reasons.toString());
        }

        private void fetchFrom(NodeId member, boolean insists) throws IOException, InterruptedException {
            var request = new PartRequest(
                    new Shelf(part.stream(), trio.name()),
                    openTriosOf(trio.site(), gathering.catalog),
                    gathering.text.withSql(part.sql()),
                    part.columns(),
                    part.bounds(),
                    insists);
            try (var order = new Order(calls, member, caps);
                    OutputStream out = Files.newOutputStream(file)) {
                long size = order.place(PeerRequests.Kind.PART, request.toWire(), this::note);
                if (gathering.bytes.addAndGet(size - countedBytes) > gathering.mostBytes)
                    throw gathering.mostBytes < MOST_BYTES ? noRoom() : PartMaker.tooLarge(MOST_BYTES);
                countedBytes = size;
                order.download(size, out);
                note(1);
            }
        }

        private void note(double share) {
            progress = share;
            gathering.progress.accept(gathering.errands.stream()
                    .mapToDouble(errand -> errand.progress)
                    .average()
                    .orElseThrow());
        }
    }

    private static Unanswered noRoom() {
        return new Unanswered(
                Cause.NO_ROOM, "this node's disk has no room for the question's rows, and no other node could take it");
    }
}
