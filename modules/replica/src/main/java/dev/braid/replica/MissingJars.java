package dev.braid.replica;

import dev.braid.catalog.Catalog;
import dev.braid.catalog.Query;
import dev.braid.cluster.NodeId;
import dev.braid.operators.function.FunctionClasses;
import dev.braid.operators.plan.Program;
import dev.braid.platform.Warning;
import dev.braid.wire.Windows;
import java.util.List;

/** Only a stopped query's own text can give its windows in doubt, so each node says if it lacks a function that the mend will need. */
public final class MissingJars {
    private MissingJars() {}

    public static List<String> neededToMend(Query version) {
        if (version.stoppedBecause() == null || version.reach() == version.endWindow()) return List.of();
        return Program.functionsOf(version.plan()).stream().sorted().toList();
    }

    public static boolean isMissingHere(String function) {
        int dot = function.lastIndexOf('.');
        return FunctionClasses.signatures(function.substring(0, dot), function.substring(dot + 1))
                .isEmpty();
    }

    public static Warning warning(NodeId node, Query stopped, String function) {
        return new Warning(
                "jar-missing",
                node + " can't load " + function,
                Windows.startMillis(stopped.endWindow()),
                "a mend of " + stopped.name() + " would skip windows",
                "restart the node with that jar");
    }

    static void addWarnings(NodeId self, Catalog catalog, List<Warning> warnings) {
        for (Query version : catalog.queries())
            for (String function : neededToMend(version))
                if (catalog.keepsTables(version) && isMissingHere(function))
                    warnings.add(warning(self, version, function));
    }
}
