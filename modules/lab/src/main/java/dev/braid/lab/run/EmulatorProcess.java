package dev.braid.lab.run;

import dev.braid.lab.net.Emulator;
import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.record.ClusterRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The emulator in its own process: it is told the faults in force, and reports the traffic. */
final class EmulatorProcess {
    private final Writer orders;
    private final List<Condition> faults = new ArrayList<>();
    private final SortedMap<Long, ClusterRecord.Traffic> traffic = new ConcurrentSkipListMap<>();

    EmulatorProcess(Launcher launcher, Reaper reaper) throws IOException {
        Process process = reaper.start(launcher.child(
                        List.of(), "-Xmx512m -XX:ActiveProcessorCount=1", List.of("lab", "emulate", "--plan", "."))
                .redirectError(ProcessBuilder.Redirect.INHERIT));
        orders = process.outputWriter(StandardCharsets.UTF_8);
        BufferedReader reports = process.inputReader(StandardCharsets.UTF_8);
        if (reports.lines().noneMatch(Emulator.READY::equals))
            throw new IOException("the network emulator did not start");
        Thread.ofPlatform().daemon().start(() -> collect(reports));
    }

    private void collect(BufferedReader reports) {
        try {
            for (String line = reports.readLine(); line != null; line = reports.readLine()) {
                var second = LabFiles.MAPPER.readValue(line, ClusterRecord.Traffic.class);
                traffic.put(second.second(), second);
            }
        } catch (IOException e) {
            // The emulator was ended in the middle of a report.
        }
    }

    synchronized void set(Condition fault, boolean inForce) throws IOException {
        if (inForce) faults.add(fault);
        else faults.remove(fault);
        orders.write(LabFiles.MAPPER.writeValueAsString(faults) + "\n");
        orders.flush();
    }

    synchronized List<Condition> faults() {
        return List.copyOf(faults);
    }

    SortedMap<Long, ClusterRecord.Traffic> traffic() {
        return new TreeMap<>(traffic);
    }
}
