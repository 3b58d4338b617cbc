package dev.braid.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * The versions of a query since it was created, which outlive their entries in the catalog as history. With it a node
 * can tell what it lacks, and what belongs to a dropped query of the same name.
 *
 * @param firstVersion the id of the version that was created
 * @param fromWindow earlier windows never existed, or may have expired under an earlier version's retention
 * @param doubtedBefore a version that failed or broke off may have given the earlier windows to a console that couldn't be asked, so no other rows may take their place
 * @param tenantsFromWindow earlier windows had no tenant column or another one, so tenants can't ask about them
 * @param createdWindow when the query was created, if it starts in the past, and otherwise 0. Earlier windows expire as if they were of that one.
 * @param limitsChanged whether this version has gained or lost protection, so that a limit on size may have bound only some of its replicas
 * @param leftOut inherited from the versions just before this one, which have left the catalog
 * @param formerKinds inherited likewise
 * @param gaps this version's own, oldest first, as far as its readers may need them
 */
public record Lineage(
        long firstVersion,
        long fromWindow,
        long doubtedBefore,
        long tenantsFromWindow,
        long createdWindow,
        boolean limitsChanged,
        List<LeftOutSpan> leftOut,
        List<TextColumnKind> formerKinds,
        List<ResultGap> gaps) {
    public Lineage {
        // Release 0.5 stored none.
        leftOut = Objects.requireNonNullElse(leftOut, List.of());
        // Nor did 0.6.
        formerKinds = Objects.requireNonNullElse(formerKinds, List.of());
        // Nor did 0.7.
        gaps = Objects.requireNonNullElse(gaps, List.of());
    }

    public Lineage(long firstVersion, long fromWindow) {
        this(firstVersion, fromWindow, 0, 0, 0, false, List.of(), List.of(), List.of());
    }

    /** For the next version. */
    Lineage keptFrom(long window) {
        return new Lineage(
                firstVersion,
                Math.max(fromWindow, window),
                doubtedBefore,
                tenantsFromWindow,
                createdWindow,
                false,
                List.of(),
                List.of(),
                List.of());
    }

    Lineage withTenantsFrom(long window) {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                window,
                createdWindow,
                limitsChanged,
                leftOut,
                formerKinds,
                gaps);
    }

    Lineage withDoubtedBefore(long window) {
        return new Lineage(
                firstVersion,
                fromWindow,
                window,
                tenantsFromWindow,
                createdWindow,
                limitsChanged,
                leftOut,
                formerKinds,
                gaps);
    }

    Lineage withChangedLimits() {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                tenantsFromWindow,
                createdWindow,
                true,
                leftOut,
                formerKinds,
                gaps);
    }

    public Lineage createdIn(long window) {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                tenantsFromWindow,
                window,
                limitsChanged,
                leftOut,
                formerKinds,
                gaps);
    }

    Lineage withLeftOut(List<LeftOutSpan> spans) {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                tenantsFromWindow,
                createdWindow,
                limitsChanged,
                spans,
                formerKinds,
                gaps);
    }

    Lineage withFormerKinds(List<TextColumnKind> kinds) {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                tenantsFromWindow,
                createdWindow,
                limitsChanged,
                leftOut,
                kinds,
                gaps);
    }

    public Lineage withGaps(List<ResultGap> given) {
        return new Lineage(
                firstVersion,
                fromWindow,
                doubtedBefore,
                tenantsFromWindow,
                createdWindow,
                limitsChanged,
                leftOut,
                formerKinds,
                given);
    }

    public Optional<ResultGap> gapAt(long window) {
        return gaps.stream().filter(gap -> gap.covers(window)).findFirst();
    }
}
