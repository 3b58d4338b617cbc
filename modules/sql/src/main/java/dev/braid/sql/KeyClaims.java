package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.SameRows;
import dev.braid.operators.plan.TableDefinition;
import dev.braid.sql.algebra.Lists;
import dev.braid.wire.Digest;
import dev.braid.wire.Windows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Keeps a tenant from taking a key that another tenant or an admin takes at the same time. Each saves a claim, and then reads again before
 * it inserts, so at least one sees the other. A tenant then gives way, and an admin waits, so that its row comes later. A claim is a deletion
 * with the least number, which changes no row. A large insertion claims its keys in any table, so that {@link RecentWrites} can count them.
 * See journal/tenants.md.
 */
final class KeyClaims {
    static final int WRITER = TableDefinition.NUMBER + 1;
    static final int STEP = WRITER + 1;

    private static final long NUMBER = 0;

    /** What a step means here. A release ends all of its writer's claims, and is saved with that one's changes. */
    private static final long TENANTS_CLAIM = 0, RELEASE = 1, ADMINS_CLAIM = 2, SWAPS_CLAIM = 3;

    private static final long SWAPS_REACH_MILLIS = TenantView.RECENT_WINDOWS * Windows.LENGTH_MILLIS;

    private record Claim(long writer, long step, String tenant) {}

    /** The claims that this edit has yet to save. */
    final Rows wanted;

    private final TableDefinition table;
    private final long writer;
    private final long millis;
    private final List<Integer> keyColumns;
    private final Map<Digest, Set<Claim>> byKey = new HashMap<>();
    private final Set<Long> released = new HashSet<>();
    private final Set<String> toldTenants = new HashSet<>();
    private boolean hasClaimed;

    KeyClaims(TableDefinition table, long window, long writer) {
        this.table = table;
        this.writer = writer;
        millis = Windows.startMillis(window);
        wanted = new Rows(table.changes());
        keyColumns = Lists.map(table.key(), column -> TableDefinition.FIRST_COLUMN + column);
    }

    static boolean isTenantsClaim(Rows changes, int row) {
        return isStep(TENANTS_CLAIM, changes, row);
    }

    static boolean isSwapsClaim(Rows changes, int row) {
        return isStep(SWAPS_CLAIM, changes, row);
    }

    static boolean isRelease(Rows changes, int row) {
        return isStep(RELEASE, changes, row);
    }

    private static boolean isStep(long step, Rows changes, int row) {
        return changes.longs(TableDefinition.NUMBER).get(row) == NUMBER
                && changes.longs(STEP).get(row) == step;
    }

    /** Takes saved changes. If they have this writer's claims, it adds the release to {@code changes}. */
    void follow(Rows saved, Rows changes) {
        for (int row = 0; row < saved.size(); row++) {
            if (saved.longs(TableDefinition.NUMBER).get(row) != NUMBER) continue;
            long itsWriter = saved.longs(WRITER).get(row);
            long step = saved.longs(STEP).get(row);
            if (step == RELEASE) released.add(itsWriter);
            else if (step != SWAPS_CLAIM || saved.longs(0).get(row) >= millis - SWAPS_REACH_MILLIS)
                byKey.computeIfAbsent(keyOf(saved, row), _ -> new HashSet<>())
                        .add(new Claim(itsWriter, step, step == SWAPS_CLAIM ? "" : tenantOf(saved, row)));
            if (itsWriter != writer) continue;
            hasClaimed = true;
            // A tenant that reads only its own part must find a release there.
            if (toldTenants.add(table.hasTenantInKey() ? tenantOf(saved, row) : "")) add(saved, row, RELEASE, changes);
        }
    }

    /** Whether a tenant's insertions, from this row on, can go ahead once the {@link #wanted} claims are saved. */
    boolean admit(Rows changes, int firstRow) {
        int[] insertions = insertionsOf(changes, firstRow);
        for (int row : insertions) {
            var own = new Claim(writer, TENANTS_CLAIM, tenantOf(changes, row));
            Set<Claim> claims = byKey.getOrDefault(keyOf(changes, row), Set.of());
            if (hasClaimed && !claims.contains(own)) return false;
            for (Claim claim : claims) if (opposes(claim, own)) return false;
        }
        if (!hasClaimed) for (int row : insertions) add(changes, row, TENANTS_CLAIM, wanted);
        return true;
    }

    /** Claims an admin's insertions, from this row on, and says whether a tenant may yet insert one of their keys. */
    boolean claimForAdmin(Rows changes, int firstRow) {
        boolean isOpposed = false;
        for (int row : insertionsOf(changes, firstRow)) {
            var own = new Claim(writer, ADMINS_CLAIM, tenantOf(changes, row));
            Set<Claim> claims = byKey.getOrDefault(keyOf(changes, row), Set.of());
            if (!claims.contains(own)) add(changes, row, ADMINS_CLAIM, wanted);
            for (Claim claim : claims) isOpposed |= claim.step() == TENANTS_CLAIM && opposes(claim, own);
        }
        return isOpposed;
    }

    /** Whether no other swap is under way with this row's key. */
    boolean claimForSwap(Rows changes, int row) {
        Set<Claim> claims = byKey.getOrDefault(keyOf(changes, row), Set.of());
        if (!claims.contains(new Claim(writer, SWAPS_CLAIM, ""))) add(changes, row, SWAPS_CLAIM, wanted);
        return !isBeingSwapped(changes, row);
    }

    boolean isBeingSwapped(Rows changes, int row) {
        return !byKey.isEmpty()
                && byKey.getOrDefault(keyOf(changes, row), Set.of()).stream()
                        .anyMatch(claim -> claim.step() == SWAPS_CLAIM && isUnderWay(claim));
    }

    private boolean isUnderWay(Claim claim) {
        return claim.writer() != writer && !released.contains(claim.writer());
    }

    private static int[] insertionsOf(Rows changes, int firstRow) {
        return IntStream.range(firstRow, changes.size())
                .filter(row -> changes.longs(TableDefinition.LIVE).get(row) != 0)
                .toArray();
    }

    /** Tenants that share an edit see each other's rows. */
    private boolean opposes(Claim claim, Claim own) {
        return isUnderWay(claim)
                && claim.step() != SWAPS_CLAIM
                && !claim.tenant().equals(own.tenant());
    }

    private Digest keyOf(Rows changes, int row) {
        return SameRows.digestOf(changes, row, keyColumns);
    }

    private String tenantOf(Rows changes, int row) {
        return changes.texts(TableDefinition.FIRST_COLUMN
                        + table.plan().tenantIndex().orElseThrow())
                .get(row);
    }

    private void add(Rows like, int row, long step, Rows into) {
        long[] head = {millis, NUMBER, writer, step, 0};
        for (int column = 0; column < into.schema().size(); column++)
            if (column < head.length) into.longs(column).add(head[column]);
            else into.column(column).addFrom(like.column(column), row);
    }
}
