package dev.braid.api;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A request's parameters are obeyed or refused. One that was passed over, such as a dry run's, could cost its sender data. */
public final class Parameters {
    private static final Set<String> FLAGS =
            Set.of("continues", "dry_run", "force", "without_queries", "rows", "sealed", "arrivals", "progress");

    private Parameters() {}

    /** Why a call that knows only these names must refuse, or null. */
    public static @Nullable String problemWith(Map<String, String> given, List<String> known) {
        for (var parameter : given.entrySet()) {
            String name = parameter.getKey();
            if (!known.contains(name))
                return "this call has no parameter " + name + "; it takes "
                        + (known.isEmpty() ? "none" : "only " + String.join(", ", known));
            if (FLAGS.contains(name) && !List.of("true", "false").contains(parameter.getValue()))
                return name + " must be true or false";
        }
        return null;
    }
}
