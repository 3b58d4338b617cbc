package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.cluster.Trio;
import dev.braid.frame.Batch;
import dev.braid.ingest.closing.Forwarded;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.link.Calls;
import dev.braid.ingest.store.Content;
import dev.braid.overlay.Messenger;
import dev.braid.platform.Heap;
import dev.braid.platform.HeapUse;
import dev.braid.platform.Loop;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes saves and exports to a trio that this node isn't in, at a site that has several. */
final class Forwarding {
    /** A member that owes answers and has given none at all for so long is down or frozen. A busy one keeps answering. */
    private static final long SILENCE_NANOS = 150_000_000;

    /** A change to a table waits for an export, and must count within 2 s. */
    private static final long EXPORT_SILENCE_NANOS = 300_000_000;

    /** Such a member is asked last until it answers. So often it is asked whether it is back, which holds no batch up. */
    private static final long RECHECK_NANOS = 2_000_000_000;

    private static final long REFUSED_MILLIS = 2L * Ingest.MOST_FAILOVER_MILLIS;

    private static final long STAMP_NANOS = 10_000_000_000L;

    private static final long SAVE_NANOS = 3_000_000_000L, EXPORT_NANOS = 6_000_000_000L, PAGE_NANOS = 15_000_000_000L;
    /** Lets the member copy a batch over a link of 8 Mbit/s. Over a slower one it goes on, and a resend finds the pieces there. */
    private static final long COPY_NANOS_PER_BYTE = 1000;

    private static final long FORWARDING_OVERHEAD_BYTES = 2048;

    /** Enough for a node with old news, the old trio, the new trio and a way back. */
    private static final int MOST_HOPS = 4;

    private static final Offer.Kind[] KINDS = Offer.Kind.values();

    /** The least recently read export is forgotten beyond this, and its reader fails. */
    private static final int MAX_OPEN_EXPORTS = 64;

    final Parcels parcels;
    private final Loop loop;
    private final Calls calls;
    private final ReadThrough readThrough;
    private final Map<NodeId, Contact> contacts = new HashMap<>();
    private final LinkedHashMap<Long, ExportOutcome.Pages> exports = new LinkedHashMap<>(16, 0.75f, true);

    /** The large batch that ended the last page of each of those, if one did. It is on disk. */
    private final Map<Long, Batch> lastLarge = new HashMap<>();
    /** By shard, oldest first. A batch that the trio stamps is left out, since it may be waiting for a seal. */
    private final Map<String, SequencedSet<Save>> unanswered = new HashMap<>();

    private final Heap.Room room;
    private long failedAt = ReadThrough.NEVER;

    Forwarding(Loop loop, Calls calls, ReadThrough readThrough) {
        this.loop = loop;
        this.readThrough = readThrough;
        this.calls = calls;
        parcels = new Parcels(loop, calls);
        room = loop.heap().room(HeapUse.FORWARDING);
    }

    void save(Trio trio, String shard, Offer offer, Consumer<SaveOutcome> reply) {
        if (offer.hops() == MOST_HOPS)
            reply.accept(new SaveOutcome.Unavailable("the site's nodes differ on which trio keeps this batch"));
        else if (room.isOver()) {
            failedAt = readThrough.nowAt();
            reply.accept(new SaveOutcome.Overloaded("too many batches are being forwarded"));
        } else new Save(trio, shard, offer, reply).begin();
    }

    /** See {@link Ingest#echoed}. */
    void echo(Trio trio, Mark mark, Consumer<Boolean> isAccountedFor) {
        String shard = mark.stub().shard();
        var members = new ArrayList<>(trio.members());
        Collections.rotate(members, mark.stub().key().hashCode() + (int) (loop.nanos() / RECHECK_NANOS));
        calls.call(
                new Calls.Target(takeNext(members, shard), shard, Messenger.Priority.LIVE, RECHECK_NANOS),
                Calls.Request.ECHO,
                mark.write(new WireWriter()),
                in -> isAccountedFor.accept(in.bool()),
                () -> isAccountedFor.accept(false));
    }

    /** A request that may have been for another trio has been refused or lost here. */
    void noteRefusal() {
        failedAt = readThrough.nowAt();
    }

    /**
     * Tells a trio how long ago the oldest request came that this node has not dealt with. A batch is dealt with once the trio has answered
     * for it, and a refused one once its source has had time to go elsewhere.
     */
    WireWriter testify(String shard) {
        SequencedSet<Save> saves = unanswered.get(shard);
        long heldMillis =
                saves == null || saves.isEmpty() ? 0 : (loop.nanos() - saves.getFirst().arrivedNanos) / 1_000_000;
        long now = readThrough.nowAt();
        long throughAt = now - failedAt < REFUSED_MILLIS ? ReadThrough.NEVER : readThrough.at();
        return new WireWriter().varint(Math.max(heldMillis, now - throughAt));
    }

    void serveSave(BiConsumer<Offer, Consumer<SaveOutcome>> shard, WireReader in, Consumer<WireWriter> reply) {
        long arrivedNanos = loop.nanos() - readThrough.lagNanos();
        String stream = in.text();
        boolean isParcel = in.bool();
        Batch batch = isParcel ? parcels.take(in.i64()) : Batch.decode(in.bytes());
        int heldBytes = isParcel && batch != null ? batch.size() : 0;
        Consumer<SaveOutcome> answer = outcome -> {
            parcels.release(heldBytes);
            reply.accept(Outcomes.write(outcome).varint(loop.nanos() - arrivedNanos));
        };
        if (batch == null) {
            answer.accept(new SaveOutcome.Unavailable("the batch was lost on its way to its trio"));
            return;
        }
        var forwarded = new Forwarded(in.varint(), in.varint());
        Declaration declaration = Declaration.read(in);
        Batch.Kin kin = Batch.Kin.read(in);
        shard.accept(
                new Offer(in.oneOf(KINDS), stream, batch.with(kin), declaration, forwarded, in.bounded(MOST_HOPS)),
                answer);
    }

    /** @param trios how many of the site's trios this node knows to be open */
    void export(
            Trio trio,
            int trios,
            String stream,
            long first,
            long last,
            boolean withArrivals,
            Consumer<ExportOutcome> reply) {
        new Export(
                        trio,
                        new WireWriter()
                                .varint(trios)
                                .text(stream)
                                .i64(first)
                                .i64(last)
                                .bool(withArrivals),
                        reply)
                .askNext();
    }

    void serveExport(Seat seat, int trios, WireReader in, Consumer<WireWriter> reply) {
        if (in.varint() < trios) {
            reply.accept(Outcomes.write(
                    new ExportOutcome.NotYet("this node has yet to hear of one of the site's trios"), 0));
            return;
        }
        seat.export(in.text(), in.i64(), in.i64(), in.bool(), outcome -> {
            long id = loop.random().nextLong();
            if (outcome instanceof ExportOutcome.Pages pages) exports.put(id, pages);
            if (exports.size() > MAX_OPEN_EXPORTS)
                lastLarge.remove(exports.pollFirstEntry().getKey());
            reply.accept(Outcomes.write(outcome, id));
        });
    }

    void servePage(WireReader in, Consumer<WireWriter> reply) {
        long id = in.i64();
        Consumer<String> failed =
                reason -> reply.accept(new WireWriter().bool(false).text(reason));
        ExportOutcome.Pages pages = exports.get(id);
        if (pages == null) failed.accept("another trio of the site has too many exports open");
        else
            pages.next(
                    batches -> {
                        lastLarge.remove(id);
                        if (batches.isEmpty()) exports.remove(id);
                        else if (batches.getLast().batch().isOnDisk())
                            lastLarge.put(id, batches.getLast().batch());
                        reply.accept(new WireWriter().bool(true).list(batches, Outcomes::write));
                    },
                    failed);
    }

    void serveRange(WireReader in, Consumer<WireWriter> reply) {
        if (lastLarge.get(in.i64()) instanceof Batch batch) parcels.serve(batch, in, reply);
        else reply.accept(new WireWriter());
    }

    private ExportOutcome.Pages remotePages(NodeId member, Trio trio, long id) {
        var target = new Calls.Target(member, trio.name(), Messenger.Priority.CATCH_UP, PAGE_NANOS);
        return (page, failed) -> calls.call(
                target,
                Calls.Request.EXPORT_PAGE,
                new WireWriter().i64(id),
                in -> {
                    if (in.bool()) complete(in.list(Outcomes::readSavedBatch), target, id, page, failed);
                    else failed.accept(in.text());
                },
                () -> failed.accept(member + " stopped answering"));
    }

    /** Fetches the page's last batch, if that came without its rows. */
    private void complete(
            List<ExportOutcome.SavedBatch> batches,
            Calls.Target member,
            long export,
            Consumer<List<ExportOutcome.SavedBatch>> page,
            Consumer<String> failed) {
        if (batches.isEmpty() || !batches.getLast().batch().isOnDisk()) {
            page.accept(batches);
            return;
        }
        var whole = new ArrayList<>(batches);
        ExportOutcome.SavedBatch last = whole.removeLast();
        parcels.fetch(member, export, last.batch().size(), batch -> {
            if (batch == null) failed.accept(member.node() + " could not send a large batch");
            else {
                whole.add(new ExportOutcome.SavedBatch(batch, last.lateWindows(), last.arrived()));
                page.accept(whole);
            }
        });
    }

    private Contact contact(NodeId member) {
        return contacts.computeIfAbsent(member, _ -> new Contact(loop.nanos()));
    }

    private NodeId takeNext(List<NodeId> untried, String shard) {
        for (int i = 0; i < untried.size(); i++) {
            Contact contact = contact(untried.get(i));
            if (!contact.isShunned) return untried.remove(i);
            if (loop.nanos() - contact.recheckAtNanos < 0) continue;
            contact.shun(loop.nanos());
            askIfStoring(untried.get(i), shard, () -> contact.isShunned = false, () -> {});
        }
        return untried.removeFirst();
    }

    private void askIfStoring(NodeId member, String shard, Runnable ifSo, Runnable ifNot) {
        calls.call(
                new Calls.Target(member, shard, Messenger.Priority.LIVE, SAVE_NANOS),
                Calls.Request.STORING,
                new WireWriter(),
                in -> (in.bool() ? ifSo : ifNot).run(),
                ifNot);
    }

    /** Asks a further member whenever the last is silent or can't answer yet. The first that can, counts. */
    private final class Export {
        private final Trio trio;
        private final WireWriter request;
        private final Consumer<ExportOutcome> reply;
        private final List<NodeId> untried;
        private int unable;
        private boolean ended;

        Export(Trio trio, WireWriter request, Consumer<ExportOutcome> reply) {
            this.trio = trio;
            this.request = request;
            this.reply = reply;
            untried = new ArrayList<>(trio.members());
        }

        void askNext() {
            if (ended || untried.isEmpty()) return;
            NodeId member = takeNext(untried, trio.name());
            Loop.Timer silence = loop.schedule(EXPORT_SILENCE_NANOS, () -> {
                contact(member).shun(loop.nanos());
                askNext();
            });
            calls.call(
                    new Calls.Target(member, trio.name(), Messenger.Priority.LIVE, EXPORT_NANOS),
                    Calls.Request.EXPORT,
                    request,
                    in -> {
                        silence.cancel();
                        answered(Outcomes.readExport(in, id -> remotePages(member, trio, id)));
                    },
                    () -> answered(new ExportOutcome.NotYet("trio " + trio.name() + " doesn't answer")));
        }

        private void answered(ExportOutcome outcome) {
            if (ended) return;
            ended = !(outcome instanceof ExportOutcome.NotYet)
                    || ++unable == trio.members().size();
            if (ended) reply.accept(outcome);
            else askNext();
        }
    }

    /** What a forwarder has seen of a member of another trio. */
    private static final class Contact {
        long heardNanos;

        boolean isShunned;
        long recheckAtNanos;

        /** How long the last batch and its answer took on their way. */
        long transitNanos;

        Contact(long nowNanos) {
            heardNanos = nowNanos - SILENCE_NANOS;
        }

        void shun(long nowNanos) {
            isShunned = true;
            recheckAtNanos = nowNanos + RECHECK_NANOS;
        }

        boolean isSound(long nowNanos) {
            return nowNanos - heardNanos < SILENCE_NANOS && !isShunned;
        }
    }

    /**
     * One batch, at one member at a time. A slow member is waited for, since a second copy would only slow its trio more.
     * The batch moves on only from a member that can't take it, or has stopped answering altogether.
     */
    private final class Save {
        private final Trio trio;
        private final String shard;
        private final Offer offer;
        private final Batch batch;
        private final long arrivedNanos;
        private final long stalledMillis;
        private final Consumer<SaveOutcome> reply;
        private final boolean repeatable;
        private final List<NodeId> untried = new ArrayList<>(3);
        private Loop.@Nullable Timer watch;
        private int attempt;
        private int unsound;
        private boolean ended;

        /** All forwarders try a source's members in the same order, so its hedges meet at one and cost a lookup there. */
        Save(Trio trio, String shard, Offer offer, Consumer<SaveOutcome> reply) {
            this.shard = shard;
            this.trio = trio;
            this.offer = offer;
            batch = offer.batch();
            long earlierMillis =
                    offer.forwarded() == null ? 0 : offer.forwarded().delayMillis();
            arrivedNanos = loop.nanos() - readThrough.lagNanos() - earlierMillis * 1_000_000;
            this.reply = reply;
            stalledMillis = readThrough.stalledMillis()
                    + (offer.forwarded() == null ? 0 : offer.forwarded().stalledMillis());
            repeatable = !batch.isStamped() || batch.isStampedOnce();
            untried.addAll(trio.members());
            Collections.rotate(untried, batch.source().hashCode());
            if (!batch.isStamped())
                unanswered.computeIfAbsent(shard, _ -> new LinkedHashSet<>()).add(this);
            room.add(batch.bytes().length + FORWARDING_OVERHEAD_BYTES);
        }

        /** A request that can't be repeated has one try, so it goes to a member that has just shown itself able. */
        void begin() {
            if (repeatable) askNext();
            else
                untried.stream()
                        .filter(member -> contact(member).isSound(loop.nanos()))
                        .findFirst()
                        .ifPresentOrElse(this::send, this::findSoundMember);
        }

        private void findSoundMember() {
            Runnable unable = () -> {
                if (++unsound == trio.members().size())
                    answered(
                            0,
                            new SaveOutcome.Unavailable(
                                    "no member of trio " + trio.name() + " can take it; nothing was saved"));
            };
            for (NodeId member : trio.members())
                askIfStoring(
                        member,
                        shard,
                        () -> {
                            if (attempt == 0) send(member);
                        },
                        unable);
        }

        private void askNext() {
            send(takeNext(untried, shard));
        }

        private void send(NodeId member) {
            int thisAttempt = ++attempt;
            if (batch.size() <= Content.LARGE_BYTES) {
                ask(
                        member,
                        thisAttempt,
                        new WireWriter(batch.size() + 64)
                                .text(offer.stream())
                                .bool(false)
                                .bytes(batch.bytes()));
                return;
            }
            long id = loop.random().nextLong();
            parcels.send(new Calls.Target(member, shard, Messenger.Priority.LIVE, SAVE_NANOS), id, batch, result -> {
                switch (result) {
                    case DONE ->
                        ask(
                                member,
                                thisAttempt,
                                new WireWriter().text(offer.stream()).bool(true).i64(id));
                    case NO_ROOM ->
                        answered(
                                thisAttempt,
                                new SaveOutcome.Overloaded(
                                        "too many large batches are on their way to trio " + trio.name()));
                    case FAILED -> answered(thisAttempt, silence());
                }
            });
        }

        private SaveOutcome silence() {
            return new SaveOutcome.Unavailable("trio " + trio.name() + " doesn't answer");
        }

        private void ask(NodeId member, int thisAttempt, WireWriter request) {
            if (ended) return;
            Contact contact = contact(member);
            long askedNanos = loop.nanos();
            request.varint((askedNanos - arrivedNanos + contact.transitNanos) / 1_000_000)
                    .varint(stalledMillis);
            batch.kin().write(offer.declaration().write(request));
            request.u8(offer.kind().ordinal()).varint(offer.hops() + 1);
            calls.call(
                    new Calls.Target(
                            member,
                            shard,
                            Messenger.Priority.LIVE,
                            (repeatable ? SAVE_NANOS : STAMP_NANOS) + COPY_NANOS_PER_BYTE * batch.size()),
                    Calls.Request.SAVE,
                    request,
                    in -> {
                        SaveOutcome outcome = Outcomes.readSave(in);
                        contact.heardNanos = loop.nanos();
                        contact.transitNanos = Math.max(0, contact.heardNanos - askedNanos - in.varint());
                        if (outcome instanceof SaveOutcome.Unavailable) contact.shun(loop.nanos());
                        else contact.isShunned = false;
                        answered(thisAttempt, outcome);
                    },
                    () -> answered(thisAttempt, silence()));
            if (repeatable && !untried.isEmpty()) watch(contact, askedNanos);
        }

        private void watch(Contact contact, long askedNanos) {
            long patienceNanos = SILENCE_NANOS + 100L * batch.bytes().length;
            long sinceNanos = contact.heardNanos - askedNanos > 0 ? contact.heardNanos : askedNanos;
            watch = loop.schedule(sinceNanos + patienceNanos - loop.nanos(), () -> {
                if (contact.heardNanos - sinceNanos > 0) {
                    watch(contact, askedNanos);
                    return;
                }
                contact.shun(loop.nanos());
                askNext();
            });
        }

        private void answered(int ofAttempt, SaveOutcome outcome) {
            boolean unable = outcome instanceof SaveOutcome.Unavailable;
            if (ended || (unable && ofAttempt != attempt)) return;
            if (watch != null) watch.cancel();
            if (unable && repeatable && !untried.isEmpty()) {
                askNext();
                return;
            }
            ended = true;
            if (!batch.isStamped() && unable) failedAt = readThrough.nowAt();
            if (unanswered.get(shard) instanceof SequencedSet<Save> saves) saves.remove(this);
            room.add(-batch.bytes().length - FORWARDING_OVERHEAD_BYTES);
            // Another member may have the batch still to read, and will judge it by a later time.
            reply.accept(
                    attempt > 1 && outcome instanceof SaveOutcome.OutOfTime refusal
                            ? new SaveOutcome.Unavailable(
                                    refusal.reason() + ", but a member that gave no final answer may save it")
                            : outcome);
        }
    }
}
