package dev.braid.lab;

import dev.braid.lab.load.Load;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.record.LoadRecord;
import dev.braid.lab.record.RunRecords;
import dev.braid.lab.record.ScheduleLag;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "load",
        description = "Plays this host's probes and feeds, checks a sample of the export, and writes a record.")
final class LoadCommand implements Callable<Integer> {
    @Mixin
    private HostOptions host;

    @Mixin
    private StartOption start;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Plan plan = Plan.read(host.directory);
        host.requirePart(plan.loadShares().keySet(), "sources");
        Clock clock = start.clock(plan);
        Interrupt interrupt = Interrupt.catchSignals();
        try (var load = new Load(plan, host.name, clock, RunTokens.in(host.directory))) {
            while (System.currentTimeMillis() < load.endMillis()) {
                if (interrupt.requested()) load.endSoon();
                Thread.sleep(100);
            }
            LoadRecord record = load.settle();
            // Without this record no answer can be checked, so it doesn't wait for the export, which can be slow.
            new RunRecords(List.of(record), List.of(), List.of()).write(host.out);
            record = load.withExport(record);
            new RunRecords(List.of(record), List.of(), List.of()).write(host.out);
            System.out.printf(
                    "%d requests, %d batches with no receipt, %d late, lag %d ms, findings %s%n",
                    record.requests(),
                    record.sources().stream()
                            .mapToInt(sent -> sent.withoutReceipt().size())
                            .sum(),
                    record.sources().stream()
                            .mapToInt(sent -> sent.lateWindows().size())
                            .sum(),
                    ScheduleLag.worst(record.lag(), clock.millisAt(0), clock.endMillis()),
                    record.findings());
        }
        return 0;
    }
}
