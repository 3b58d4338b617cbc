package dev.braid.sql;

import dev.braid.operators.CompiledQuery;
import dev.braid.operators.StageRunner;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** A query whose runners are replaced after each window by new ones that replay each input by itself, where they can. */
final class Replaying {
    private record Arrival(int input, long window) {}

    private Replaying() {}

    static CompiledQuery of(CompiledQuery query) {
        return proxy(
                CompiledQuery.class,
                (_, method, args) -> method.getName().equals("stageRunner")
                        ? runner(query, (int) args[0], (long) args[1])
                        : method.invoke(query, args));
    }

    private static StageRunner runner(CompiledQuery query, int stage, long first) {
        StageRunner[] current = {query.stageRunner(stage, first)};
        if (current[0].pastWindows().isEmpty()) return current[0];
        var frames = new HashMap<Arrival, List<byte[]>>();
        return proxy(StageRunner.class, (_, method, args) -> {
            long window = current[0].window();
            if (method.getName().equals("accept"))
                frames.computeIfAbsent(new Arrival((int) args[0], window), _ -> new ArrayList<>())
                        .add((byte[]) args[1]);
            if (!method.getName().equals("advance")) return method.invoke(current[0], args);
            current[0] = query.stageRunner(stage, first);
            current[0].pastWindows().forEach((input, windows) -> {
                for (long past = Math.max(first, window + 1 - windows); past <= window; past++)
                    current[0].replay(input, past, frames.getOrDefault(new Arrival(input, past), List.of()));
            });
            return null;
        });
    }

    static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
