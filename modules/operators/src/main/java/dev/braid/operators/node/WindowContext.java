package dev.braid.operators.node;

import dev.braid.frame.Batch;
import dev.braid.operators.expr.RunContext;
import java.util.List;

/** What a pipeline is running on just now. It supplies the window. */
public final class WindowContext implements RunContext {
    private static final long UNMEASURED_BYTES = 1 << 20;

    final String region;
    final String site;
    public long window;
    public List<Batch> batches = List.of();

    /** Whether the batches' rows can reach a LATEST, and so must bring their input order. */
    public boolean feedsLatest;

    private Runnable measure = () -> {};
    private long textBytes;
    private long measuredTextBytes;

    public WindowContext(String region, String site) {
        this.region = region;
        this.site = site;
    }

    @Override
    public long window() {
        return window;
    }

    /** A new pipeline takes over, which holds no texts yet. */
    public void measureWith(Runnable pipelinesMeasure) {
        measure = pipelinesMeasure;
        textBytes = measuredTextBytes = 0;
    }

    public long textBytes() {
        return textBytes;
    }

    @Override
    public void holdTexts(long bytes) {
        textBytes += bytes;
        measuredTextBytes = Math.min(measuredTextBytes, textBytes);
        if (textBytes - measuredTextBytes >= UNMEASURED_BYTES) progress();
    }

    /** Counts a large batch that is being decoded along with the texts, or takes it off again. */
    void holdInput(long bytes) {
        textBytes += bytes;
        progress();
    }

    @Override
    public void progress() {
        measuredTextBytes = textBytes;
        measure.run();
    }
}
