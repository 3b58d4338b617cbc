package dev.braid.lab;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.watch.Watch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "watch", description = "Plays this host's consoles, and writes a record.")
final class WatchCommand implements Callable<Integer> {
    private static final int PROGRESS_WINDOWS = 5;

    @Mixin
    private HostOptions host;

    @Mixin
    private StartOption start;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Plan plan = Plan.read(host.directory);
        host.requirePart(plan.watchShares().keySet(), "consoles");
        Clock clock = start.clock(plan);
        String main = CheckedQuery.standing(plan.scenario()).getFirst().name();
        Interrupt interrupt = Interrupt.catchSignals();
        try (var watch = new Watch(plan, host.name, clock, RunTokens.in(host.directory), event -> {
            long window = event.path("window").asLong();
            long second = window - clock.firstMeasuredWindow();
            if (second % PROGRESS_WINDOWS == 0 && event.path("query").asText().equals(main))
                System.out.printf("%d s: %d ms%n", second, System.currentTimeMillis() - Clock.endOf(window));
        })) {
            while (System.currentTimeMillis() < clock.endMillis() && !interrupt.requested()) Thread.sleep(100);
            long end = Math.min(clock.endMillis(), Clock.endOf(System.currentTimeMillis() / 1000 + 1));
            new RunRecords(List.of(), List.of(watch.finish(end, interrupt::requested)), List.of()).write(host.out);
        }
        return 0;
    }
}
