package dev.braid.lab.record;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What was done to one host's nodes, and what they used. The maps are by epoch second. Departures are null if nobody watched for them. */
public record ClusterRecord(
        String host,
        List<Fault> faults,
        SortedMap<Long, Use> use,
        List<Map<String, Long>> liveHeaps,
        SortedMap<Long, Traffic> traffic,
        List<OverlaySample> overlay,
        @Nullable List<Departure> departures,
        List<Finding> findings) {

    public ClusterRecord {
        overlay = Objects.requireNonNullElse(overlay, List.of());
    }

    /** A serving replica of a region's stage, which left the catalog between two times. */
    public record Departure(String stage, String region, String node, long fromMillis, long untilMillis) {}

    /** One second of all the host's nodes. The memory is the largest node's. Bytes are what they say they sent to other regions. */
    public record Use(long cpuMillis, long residentMib, long regionBytes) {}

    /** The places are those whose nodes may have been unable to serve their clients. */
    public record Fault(String what, long fromMillis, long untilMillis, String places) {}

    /** One second in the emulator. Bytes are those offered, with their UDP and IP headers, by pair of regions. */
    public record Traffic(long second, Map<String, Long> bytes, long packets, long dropped, int lagMillis) {}
}
