package dev.braid.agent.formats;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import dev.braid.wire.MalformedException;
import io.opentelemetry.proto.collector.metrics.v1.ExportMetricsServiceRequest;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.DataPointFlags;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The gauges and sums of an OTLP request. A point's attributes hide its scope's, and those its resource's. */
public final class OtlpMetrics extends MessageFormat {
    private static final int MOST_ATTRIBUTES = 1000;
    private static final int MOST_FIELDS = 1_000_000;
    private static final int MOST_DEPTH = 50;

    private final Samples samples;

    public OtlpMetrics(Samples samples) {
        this.samples = samples;
    }

    @Override
    public void read(byte[] message, Sink sink) throws IOException {
        ExportMetricsServiceRequest request;
        try {
            if (message.length > 2 * MOST_FIELDS
                    && fieldsIn(CodedInputStream.newInstance(message), ExportMetricsServiceRequest.getDescriptor(), 0)
                            > MOST_FIELDS) throw new MalformedException("it has over a million fields");
            request = ExportMetricsServiceRequest.parseFrom(message);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedException("it is no ExportMetricsServiceRequest: " + e.getMessage());
        }
        for (ResourceMetrics resource : request.getResourceMetricsList()) {
            Map<String, String> ofResource =
                    with(Map.of(), resource.getResource().getAttributesList());
            for (ScopeMetrics scope : resource.getScopeMetricsList()) {
                Map<String, String> ofScope = with(ofResource, scope.getScope().getAttributesList());
                // Two scopes, or resources, can differ in nothing that a point's labels show.
                long origin = SampleId.seriesOf(
                        scope.getScope().getName() + " " + scope.getScope().getVersion(), ofResource);
                for (Metric metric : scope.getMetricsList())
                    read(metric, ofScope, SampleId.hash(origin, metric.getUnit()), sink);
            }
        }
    }

    /** Two bytes can become an object of a hundred, so they are counted before they are parsed. */
    private static int fieldsIn(CodedInputStream in, Descriptor type, int depth) throws IOException {
        if (depth > MOST_DEPTH) throw new MalformedException("it is nested too deeply");
        int count = 0;
        for (int tag; (tag = in.readTag()) != 0; count++)
            if (type.findFieldByNumber(WireFormat.getTagFieldNumber(tag)) instanceof FieldDescriptor field
                    && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outer = in.pushLimit(in.readRawVarint32());
                count += fieldsIn(in, field.getMessageType(), depth + 1);
                in.popLimit(outer);
            } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP || !in.skipField(tag))
                throw new MalformedException("it is no ExportMetricsServiceRequest");
        return count;
    }

    private void read(Metric metric, Map<String, String> shared, long origin, Sink sink) throws IOException {
        int others = metric.getHistogram().getDataPointsCount()
                + metric.getExponentialHistogram().getDataPointsCount()
                + metric.getSummary().getDataPointsCount();
        for (int i = 0; i < others; i++) refuse(metric, "only a gauge or a sum can be a row", sink);
        for (NumberDataPoint point : metric.hasSum()
                ? metric.getSum().getDataPointsList()
                : metric.getGauge().getDataPointsList()) {
            if ((point.getFlags() & DataPointFlags.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK_VALUE) != 0) continue;
            if (point.getTimeUnixNano() == 0 || !(point.hasAsInt() || point.hasAsDouble())) {
                refuse(metric, "a point needs a time and a value", sink);
                continue;
            }
            Map<String, String> labels = with(shared, point.getAttributesList());
            Number value = point.hasAsInt() ? (Number) point.getAsInt() : (Number) point.getAsDouble();
            var id = SampleId.of(origin + SampleId.seriesOf(metric.getName(), labels), point.getTimeUnixNano(), value);
            samples.add(
                    metric.getName(), labels, Long.divideUnsigned(point.getTimeUnixNano(), 1_000_000), value, id, sink);
        }
    }

    private static void refuse(Metric metric, String reason, Sink sink) {
        sink.bad(new MalformedException(metric.getName() + ": " + reason));
    }

    private static Map<String, String> with(Map<String, String> outer, List<KeyValue> attributes) {
        if (attributes.isEmpty()) return outer;
        if (outer.size() + attributes.size() > MOST_ATTRIBUTES)
            throw new MalformedException("a point has over " + MOST_ATTRIBUTES + " attributes");
        var all = new HashMap<>(outer);
        for (KeyValue attribute : attributes) {
            AnyValue value = attribute.getValue();
            switch (value.getValueCase()) {
                case STRING_VALUE -> all.put(attribute.getKey(), value.getStringValue());
                case BOOL_VALUE -> all.put(attribute.getKey(), Boolean.toString(value.getBoolValue()));
                case INT_VALUE -> all.put(attribute.getKey(), Long.toString(value.getIntValue()));
                case DOUBLE_VALUE -> all.put(attribute.getKey(), Double.toString(value.getDoubleValue()));
                case VALUE_NOT_SET -> all.remove(attribute.getKey());
                default ->
                    all.put(
                            attribute.getKey(),
                            Samples.NO_SINGLE_VALUE + value.toByteString().toString(StandardCharsets.ISO_8859_1));
            }
        }
        return all;
    }
}
