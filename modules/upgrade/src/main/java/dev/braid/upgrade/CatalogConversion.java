package dev.braid.upgrade;

import dev.braid.cluster.paxos.Acceptor;
import dev.braid.control.catalog.Draft;
import dev.braid.control.catalog.EncodedCatalog;
import dev.braid.operators.plan.Planner;
import dev.braid.platform.AtomicFile;
import dev.braid.wire.MalformedException;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a node's catalog, and its vote on the next version. A version keeps its number, and what becomes of it depends on nothing but
 * its own content: not on the node, nor on the time. So nodes that agreed still do, and a vote is for what others make of that version.
 */
final class CatalogConversion implements Conversion {
    private static final String EDITION = "catalog/edition", STEPS = "catalog/steps", VOTE = "catalog/vote";
    private static final byte[] NOTHING = {};

    /** How 0.6 left the two marks when it raised a retention of 20 minutes or more. */
    private static final long MARKS_APART_IN_06 = 595;

    private final Planner planner;
    private final int format;

    CatalogConversion(Planner planner, int format) {
        this.format = format;
        this.planner = planner;
    }

    @Override
    public void prepare(Path directory, Changes changes) throws IOException {
        String file = EDITION;
        try {
            StoredCatalog stored = StoredCatalog.read(directory.resolve(EDITION), directory.resolve(STEPS));
            if (stored != null) {
                changes.files.put(EDITION, AtomicFile.contentOf(encode(stored, changes.notes::add)));
                changes.files.put(STEPS, NOTHING);
            }
            file = VOTE;
            if (StoredValue.read(directory.resolve(VOTE)) instanceof byte[] vote)
                changes.files.put(VOTE, convertVote(new WireReader(vote), stored));
        } catch (MalformedException malformed) {
            throw new Obstacle(file + " can't be read: " + malformed.getMessage());
        }
    }

    private byte[] convertVote(WireReader in, @Nullable StoredCatalog stored) {
        int voteFormat = in.u8();
        long slot = in.varint(), next = stored == null ? 1 : stored.version() + 1;
        Acceptor<byte[]> vote = Acceptor.read(in, WireReader::bytes);
        if (slot < next) vote = Acceptor.blank();
        else if (vote.value() instanceof byte[] value) {
            // The catalog that it builds on is damaged. With no vote, the node knows that it has forgotten one.
            if (slot > next || !(StoredCatalog.apply(stored, value) instanceof StoredCatalog proposed)) return NOTHING;
            vote = new Acceptor<>(vote.promised(), vote.accepted(), encode(proposed, _ -> {}));
        }
        var out = new WireWriter().u8(voteFormat).varint(slot);
        vote.write(out, WireWriter::bytes);
        return AtomicFile.contentOf(out.toBytes());
    }

    /** Every section counts as changed by this version, so a node that is behind keeps none of its own. */
    private byte[] encode(StoredCatalog stored, Consumer<String> notes) {
        var draft = new Draft(stored.decode(), stored.version());
        if (format < Upgrade.FIRST_NUMBERED) convert(draft);
        new Replanning(planner, draft, notes).run();
        return EncodedCatalog.first(stored.clusterId(), draft.toState()).changesSince(0);
    }

    private static void convert(Draft draft) {
        // 0.5 had one mark for what had expired and for what a size limit had cut, and 0.6 took that over. Such a mark
        // excuses no gap.
        if (draft.expiredBeforeWindow - draft.keptFromWindow != MARKS_APART_IN_06) draft.keptFromWindow = 0;
        draft.queries.replaceAll(TableNames::renew);
    }
}
