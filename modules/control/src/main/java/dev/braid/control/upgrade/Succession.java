package dev.braid.control.upgrade;

import dev.braid.control.catalog.CatalogStore;
import dev.braid.control.catalog.Switchover;
import dev.braid.control.messaging.ControlChannel;
import dev.braid.control.messaging.MessageKind;
import dev.braid.control.messaging.Seconds;
import dev.braid.platform.Loop;
import dev.braid.platform.Releases;
import dev.braid.platform.Releases.Stage;
import dev.braid.platform.Releases.Standby;
import dev.braid.platform.Warning;
import dev.braid.wire.Formats;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in an upgrade. It keeps a standby while the placer wants one, and hands over to it: by the placer's order if their
 * numbers are equal, and otherwise only for a {@link Switchover}, of which the catalog or a node that has switched tells it.
 */
public final class Succession {
    private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
    private static final long LOOK_NANOS = Seconds.nanos(0.25);

    /** The command may have been killed, and a standby takes memory. */
    private static final long ORDER_NANOS = Seconds.nanos(1800);

    /** An operator may mend the cause, so a refusal is not for ever. */
    private static final long REFUSAL_NANOS = Seconds.nanos(10);

    /** Whatever this node's clock says. */
    private static final long LONGEST_WAIT_MILLIS = 4000;

    private final Loop loop;
    private final CatalogStore store;
    private final Releases releases;
    private final Runnable handOver;
    private final Runnable changed;
    private @Nullable String ordered;
    private long orderedNanos;
    private @Nullable Switchover due;
    private long dueNanos;
    private @Nullable Standby standby;
    private long changedNanos;
    private long checked;
    private @Nullable Warning blocked;
    private Loop.@Nullable Timer look;

    /** @param handOver calls {@link Releases#handOver} */
    public Succession(
            Loop loop,
            ControlChannel channel,
            CatalogStore store,
            Releases releases,
            Runnable handOver,
            Runnable changed) {
        this.loop = loop;
        this.store = store;
        this.releases = releases;
        this.handOver = handOver;
        this.changed = changed;
        channel.on(MessageKind.PREPARE_RELEASE, order -> prepare(order.body().text()));
        channel.on(MessageKind.DISMISS_RELEASE, _ -> {
            ordered = null;
            step();
        });
        channel.on(
                MessageKind.HAND_OVER,
                order -> obey(order.body().text(), order.body().varint()));
        store.watch(this::follow);
        loop.defer(this::follow);
    }

    public @Nullable Readiness readiness() {
        return standby == null ? null : new Readiness(standby, checked);
    }

    public List<Warning> warnings() {
        return blocked == null ? List.of() : List.of(blocked);
    }

    /** Another node has switched already. */
    public void heardOf(String release, int protocol) {
        learn(new Switchover(release, protocol, 0));
    }

    private void follow() {
        if (store.encoded() != null) learn(store.state().switchover());
    }

    private void learn(Switchover news) {
        if (news.protocol() <= releases.formats().protocol() || !Releases.isVersion(news.release())) return;
        // The cluster may have gone on to a release that is staged here.
        boolean mayHelp = due != null && blocked != null && !news.release().equals(due.release());
        if (due != null && news.protocol() < due.protocol() + (mayHelp && news.atMillis() == 0 ? 0 : 1)) return;
        LOG.info("The cluster switches to Braid {}, with protocol {}", news.release(), news.protocol());
        due = news;
        dueNanos = loop.nanos() + 1_000_000 * Math.clamp(news.atMillis() - loop.wallMillis(), 0, LONGEST_WAIT_MILLIS);
        ordered = null;
        step();
    }

    private void prepare(String version) {
        if (!Releases.isVersion(version) || version.equals(releases.version())) return;
        ordered = version;
        orderedNanos = loop.nanos();
        step();
    }

    /** A late order could stop this node together with the next ones. */
    private void obey(String version, long untilMillis) {
        if (readyFormats() instanceof Formats theirs
                && theirs.equals(releases.formats())
                && version.equals(ordered)
                && loop.wallMillis() <= untilMillis) handOver();
    }

    private void step() {
        if (look != null) look.cancel();
        if (ordered != null && loop.nanos() - orderedNanos > ORDER_NANOS) ordered = null;
        if (standby != null && standby.stage() == Stage.REFUSED && loop.nanos() - changedNanos > REFUSAL_NANOS) {
            ordered = null;
            dismiss();
        }
        String wanted = ordered != null ? ordered : due != null ? due.release() : null;
        if (standby != null && !standby.version().equals(wanted)) dismiss();
        if (wanted == null) return;
        if (standby == null) {
            checked = queries();
            releases.prepare(wanted);
        } else if (due == null
                && readyFormats() instanceof Formats theirs
                && !theirs.equals(releases.formats())
                && store.durable()
                && checked != queries()) {
            checked = queries();
            releases.checkAgain();
        }
        note(Objects.requireNonNullElse(releases.standby(), Standby.refused(wanted, "this node can't hand over")));
        long waitNanos = due == null ? LOOK_NANOS : dueNanos - loop.nanos();
        if (due != null
                && waitNanos <= 0
                && readyFormats() instanceof Formats theirs
                && theirs.protocol() == due.protocol()) handOver();
        else look = loop.schedule(waitNanos > 0 ? Math.min(waitNanos, LOOK_NANOS) : LOOK_NANOS, this::step);
    }

    private void note(Standby now) {
        if (now.equals(standby)) return;
        standby = now;
        changedNanos = loop.nanos();
        LOG.info("The standby of Braid {} is {} {}", now.version(), now.stage(), now.notes());
        if (due != null && now.stage() == Stage.REFUSED)
            blocked = new Warning(
                    "upgrade-blocked",
                    "The cluster has switched to Braid " + due.release() + ", and this node can't: "
                            + String.join("; ", now.notes()),
                    blocked == null ? loop.wallMillis() : blocked.sinceMillis(),
                    "It exchanges nothing with the nodes that have switched",
                    "Remove the cause, and it switches by itself");
        changed.run();
    }

    private void dismiss() {
        releases.dismiss();
        standby = null;
        changed.run();
    }

    private @Nullable Formats readyFormats() {
        return releases.standby() instanceof Standby now && now.stage() == Stage.READY ? now.formats() : null;
    }

    private long queries() {
        return store.encoded() == null ? 0 : Readiness.queriesOf(store.state());
    }

    private void handOver() {
        LOG.info("Handing over to Braid {}", Objects.requireNonNull(standby).version());
        // It returns if the standby has just died.
        look = loop.schedule(LOOK_NANOS, this::step);
        handOver.run();
    }
}
