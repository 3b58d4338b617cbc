package dev.braid.ingest;

import dev.braid.cluster.NodeId;
import dev.braid.ingest.closing.Availability;
import dev.braid.ingest.closing.ReadThrough;
import dev.braid.ingest.closing.Roster;
import dev.braid.ingest.copy.Admission;
import dev.braid.ingest.copy.CopyReconciler;
import dev.braid.ingest.copy.Fetcher;
import dev.braid.ingest.copy.Transfers;
import dev.braid.ingest.link.Pulse;
import dev.braid.ingest.link.TrioPeers;
import dev.braid.ingest.overlap.Disputes;
import dev.braid.ingest.seal.Agreement;
import dev.braid.ingest.seal.Ledger;
import dev.braid.ingest.store.Store;
import dev.braid.platform.Loop;
import dev.braid.platform.Platform;

/** What a member's saving, closing and recovery share: its log, its peers, and the ways of keeping the two alike. */
final class MemberCore {
    final Platform platform;
    final Loop loop;
    final NodeId self;
    final String name;
    final Pulse pulse;
    final ReadThrough readThrough;
    final TrioPeers peers;
    final Store store;
    final Ledger ledger;
    final Availability availability;
    final Roster roster;
    final Disputes disputes;
    final Admission admission;
    final Transfers transfers;
    final CopyReconciler reconciler;
    final Fetcher fetcher;
    final Agreement agreement;

    MemberCore(ShardLoop on, String name, long firstWindow, Disputes.Context disputing, Agreement.Context sealing) {
        this.name = name;
        platform = on.platform;
        loop = platform.loop();
        self = on.self;
        readThrough = on.readThrough;
        pulse = new Pulse(loop);
        peers = new TrioPeers(loop, on.common.machine());
        availability = new Availability(readThrough);
        store = new Store(platform, name, pulse::wake);
        ledger = new Ledger(store, firstWindow);
        roster = new Roster(ledger, availability, store.heapShare());
        disputes = new Disputes(loop, pulse, store, peers, disputing);
        admission = new Admission(store, ledger, roster, peers, disputes);
        transfers = new Transfers(loop, pulse, on.calls, name, store, admission);
        reconciler = new CopyReconciler(platform, on.calls, name, store, admission, transfers, pulse, peers);
        fetcher = new Fetcher(loop, pulse, peers, store, reconciler);
        agreement = new Agreement(loop, pulse, self, store, ledger, peers, disputes, sealing);
    }
}
