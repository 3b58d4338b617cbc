package dev.braid.control.witness;

import dev.braid.cluster.NodeId;
import dev.braid.control.post.Groups;
import dev.braid.control.post.Kind;
import dev.braid.control.post.Post;
import dev.braid.control.state.ClusterState;
import dev.braid.platform.Loop;
import java.util.List;

/** Sends this node's pledges to its mates: every second, and whenever a window waits for one. */
public final class Pledger {
    private final Loop loop;
    private final Post post;
    private final Ceilings ceilings;

    private List<NodeId> mates = List.of();
    private boolean pledgingSoon;

    public Pledger(Loop loop, Post post, Ceilings ceilings) {
        this.loop = loop;
        this.post = post;
        this.ceilings = ceilings;
        ceilings.onShortage(this::pledgeSoon);
        post.on(Kind.PLEDGE_NOTED, letter -> {
            if (mates.contains(letter.from()))
                ceilings.noted(letter.body().i64(), letter.body().varint());
        });
    }

    /** Call before the components are given this version. Mates ignore a pledge that was made under other limits. */
    public void follow(ClusterState state) {
        mates = Groups.matesOf(post.self(), state.topology());

        ceilings.follow(state);
        pledgeSoon();
    }

    public void pledge() {
        if (ceilings.isBound()) {
            Pledge pledge = ceilings.pledge();
            for (NodeId mate : mates) post.send(mate, pledge.write(post.start(Kind.PLEDGE)));
        }
        ceilings.retryAll();
    }

    private void pledgeSoon() {
        if (pledgingSoon) return;
        pledgingSoon = true;
        loop.defer(() -> {
            pledgingSoon = false;
            pledge();
        });
    }
}
