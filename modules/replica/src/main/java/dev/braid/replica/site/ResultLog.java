package dev.braid.replica.site;

import dev.braid.catalog.Query;
import dev.braid.ingest.SealedLog;
import dev.braid.ingest.SealedLog.SealedWindow;
import dev.braid.operators.plan.ResultInput;
import dev.braid.replica.protocol.HoldUps;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/** A query's delivered results as the log of one stage that reads them. A window is sealed once this node has had it, and has no late rows. */
public interface ResultLog extends SealedLog {
    /** Opens logs at a console node. */
    interface Keeper {
        ResultLog open(Query reader, ResultInput input);
    }

    /** The sites that hold up its next window. */
    HoldUps holdUps();

    void close();

    @Override
    default void retain(LongUnaryOperator neededFrom) {
        throw new UnsupportedOperationException("the catalog says how long results are kept");
    }

    @Override
    default void readWithArrivals(long window, String stream, Consumer<SealedWindow> reply, Runnable gone) {
        read(window, stream, reply, gone);
    }

    @Override
    default SealedLog delayedBy(long windows) {
        return this;
    }
}
