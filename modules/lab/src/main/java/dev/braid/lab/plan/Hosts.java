package dev.braid.lab.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The machines of a run. Each line of their file is a name, a region or {@code *}, and jobs with commas between. */
public record Hosts(List<Host> all) {
    public static final String LOOPBACK = "127.0.0.1";

    public enum Job {
        NODE,
        LOAD,
        WATCH
    }

    public record Host(String name, String region, Set<Job> jobs) {}

    public static Hosts thisMachine() {
        return new Hosts(List.of(new Host(LOOPBACK, "*", EnumSet.allOf(Job.class))));
    }

    public static Hosts read(Path file) throws IOException {
        var hosts = new ArrayList<Host>();
        for (String line : Files.readAllLines(file)) {
            if (line.isBlank()) continue;
            if (!line.strip().matches("\\S+\\s+\\S+\\s+(node|load|watch)(,(node|load|watch))*"))
                throw new IOException(
                        file + ": expected a line like \"host-7 europe node,load,watch\", with any of those jobs, not: "
                                + line);
            String[] cells = line.strip().split("\\s+");
            var jobs = EnumSet.noneOf(Job.class);
            for (String job : cells[2].split(",")) jobs.add(Job.valueOf(job.toUpperCase(Locale.ROOT)));
            hosts.add(new Host(cells[0], cells[1], jobs));
        }
        return new Hosts(hosts);
    }

    List<String> doing(Job job, String region) throws IOException {
        List<String> names = all.stream()
                .filter(host -> host.jobs().contains(job))
                .filter(host -> host.region().equals(region) || host.region().equals("*"))
                .map(Host::name)
                .toList();
        if (names.isEmpty())
            throw new IOException(
                    "no host in " + region + " has the job " + job.name().toLowerCase(Locale.ROOT));
        return names;
    }
}
