package dev.braid.agent.formats;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;

/** A {@code WriteRequest} of Prometheus's remote write 1.0, once it is unpacked. Exemplars and metadata are no samples. */
public final class RemoteWrite extends MessageFormat {
    /** Says that a series has ended. */
    private static final long STALE = 0x7ff0000000000002L;

    // A tag is a field's number and its wire type.
    private static final int SERIES = 1 << 3 | 2;
    private static final int LABEL = 1 << 3 | 2, SAMPLE = 2 << 3 | 2, HISTOGRAM = 4 << 3 | 2;
    private static final int VALUE = 1 << 3 | 1, TIME = 2 << 3;

    private record Sample(long bits, long millis) {}

    private final Samples samples;

    public RemoteWrite(Samples samples) {
        this.samples = samples;
    }

    @Override
    public void read(byte[] message, Sink sink) throws IOException {
        var in = CodedInputStream.newInstance(message);
        var recent = new RecentLabels(message);
        try {
            for (int tag; (tag = in.readTag()) != 0; )
                if (tag == SERIES) readSeries(in, recent, sink);
                else in.skipField(tag);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("it is no WriteRequest: " + e.getMessage());
        }
    }

    private void readSeries(CodedInputStream in, RecentLabels recent, Sink sink) throws IOException {
        var labels = new HashMap<String, String>();
        var found = new ArrayList<Sample>();
        boolean hasHistograms = false;
        long series = 0;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag; (tag = in.readTag()) != 0; )
            switch (tag) {
                case LABEL -> series += put(recent.read(in), labels);
                case SAMPLE -> found.add(readSample(in));
                default -> {
                    hasHistograms |= tag == HISTOGRAM;
                    in.skipField(tag);
                }
            }
        in.popLimit(outer);
        String metric = labels.getOrDefault("__name__", "");
        if (hasHistograms) sink.bad(new MalformedException(metric + ": a native histogram can't be a row"));
        series += SampleId.ofMetric(metric);
        for (Sample sample : found) {
            if (sample.bits == STALE) continue;
            Double value = Double.longBitsToDouble(sample.bits);
            samples.add(metric, labels, sample.millis, value, SampleId.of(series, sample.millis, value), sink);
        }
    }

    /** Returns what that adds to the series' hash. */
    private static long put(RecentLabels.Label label, Map<String, String> labels) {
        if (label.text().isEmpty()) return 0;
        String replaced = labels.put(label.name(), label.text());
        return label.hash() - (replaced == null ? 0 : SampleId.ofLabel(label.name(), replaced));
    }

    private static Sample readSample(CodedInputStream in) throws IOException {
        long bits = 0, millis = 0;
        int outer = in.pushLimit(in.readRawVarint32());
        for (int tag; (tag = in.readTag()) != 0; )
            switch (tag) {
                case VALUE -> bits = in.readFixed64();
                case TIME -> millis = in.readInt64();
                default -> in.skipField(tag);
            }
        in.popLimit(outer);
        return new Sample(bits, millis);
    }
}
