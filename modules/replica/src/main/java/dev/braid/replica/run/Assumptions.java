package dev.braid.replica.run;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The frames that a run has taken for granted in order to guess its own. */
final class Assumptions {
    enum Verdict {
        OPEN,
        CONFIRMED,
        REFUTED
    }

    private final Map<ZoneInput, List<byte[]>> assumed = new LinkedHashMap<>();

    /** Of those of the inputs that have something likely. */
    Assumptions(List<ZoneInput> awaited) {
        for (ZoneInput input : awaited) if (input.likely() instanceof List<byte[]> frames) assumed.put(input, frames);
    }

    List<Computation.Delivery> deliveries() {
        List<ZoneInput> inputs = List.copyOf(assumed.keySet());
        List<List<byte[]>> frames = List.copyOf(assumed.values());
        return IntStream.range(0, inputs.size())
                .mapToObj(i -> inputs.get(i).delivery(frames.get(i), inputs.subList(i + 1, inputs.size())))
                .toList();
    }

    /** They are confirmed only once all these inputs' frames have come, with the very bytes that were assumed. */
    Verdict check(List<ZoneInput> needed) {
        Verdict verdict = Verdict.CONFIRMED;
        for (ZoneInput input : needed) {
            if (!(assumed.get(input) instanceof List<byte[]> frames)) return Verdict.REFUTED;
            if (input.likely() instanceof List<byte[]> likely && !areSame(likely, frames)) return Verdict.REFUTED;
            if (input.readyBytes() < 0) verdict = Verdict.OPEN;
        }
        return verdict;
    }

    private static boolean areSame(List<byte[]> some, List<byte[]> others) {
        return Arrays.deepEquals(some.toArray(), others.toArray());
    }
}
