package dev.braid.catalog;

import java.util.List;

/**
 * Runs the stages of several query versions as one, all but their final stages. Its nodes give each member's streams the
 * bytes that the member's own stages would, so a member can join or leave at any moment, and no result depends on when.
 *
 * @param query has the fused plan and an id of its own. It is placed and run like any query, but has no final replicas.
 * @param members the ids of the versions whose work it does, in the order of the sections of its frames
 * @param served the members that rely on it, and have no other replicas than final ones. None while it is catching up.
 */
public record SharedJob(Query query, List<Long> members, List<Long> served) {
    public long id() {
        return query.id();
    }

    /** The members whose sites it goes by. */
    public List<Long> followed() {
        return served.isEmpty() ? members : served;
    }

    public SharedJob serving(List<Long> ids) {
        return new SharedJob(query, members, List.copyOf(ids));
    }
}
