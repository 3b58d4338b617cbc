package dev.braid.lab.plan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A scenario laid out on machines: all that a load generator, a watcher or a checker needs, apart from the start time.
 * The shares say which sources and consoles each host plays.
 */
public record Plan(
        int format,
        Scenario scenario,
        List<Site> sites,
        Map<String, List<Integer>> loadShares,
        Map<String, List<Integer>> watchShares) {
    public static final int FORMAT = 1;
    private static final String FILE = "plan.json";
    public static final int TRIO = 3;

    public record Site(
            String name,
            String region,
            double latitude,
            double longitude,
            int probes,
            int trios,
            boolean feed,
            boolean consoles,
            List<Node> nodes) {

        /** The members of one of the site's trios. */
        public List<Node> trio(int index) {
            return nodes.subList(TRIO * index, Math.min(nodes.size(), TRIO * (index + 1)));
        }

        /** The nodes that take a trio's batches, or may come to. */
        public List<Node> ingestNodes(int trio) {
            return IntStream.range(0, nodes.size())
                    .filter(i -> i / TRIO == trio || nodes.get(i).spare())
                    .mapToObj(nodes::get)
                    .toList();
        }
    }

    /** Peers send to {@code peerPort}. Behind the emulator, the node listens on another. */
    public record Node(
            String name,
            String site,
            String region,
            String host,
            int httpPort,
            int peerPort,
            int bindPort,
            boolean spare) {

        /** Places are regions, sites and nodes, with commas between them, or {@code *}. */
        public boolean isIn(String places) {
            for (String place : places.split(" *, *"))
                if (place.equals("*") || place.equals(name) || place.equals(site) || place.equals(region)) return true;
            return false;
        }

        public String url() {
            return "http://" + host + ":" + httpPort;
        }
    }

    public Plan {
        if (format != FORMAT) throw new IllegalArgumentException("unknown plan format " + format);
    }

    public static Plan read(Path directory) throws IOException {
        return LabFiles.MAPPER.readValue(Files.readAllBytes(directory.resolve(FILE)), Plan.class);
    }

    public void write(Path directory) throws IOException {
        LabFiles.MAPPER.writeValue(directory.resolve(FILE).toFile(), this);
    }

    public List<Node> nodes() {
        return sites.stream().flatMap(site -> site.nodes().stream()).toList();
    }

    /** Refuses a place that doesn't exist, which would make a fault do nothing. */
    public List<Node> nodesIn(String places) throws IOException {
        List<Node> nodes = nodes();
        for (String place : places.split(" *, *"))
            if (nodes.stream().noneMatch(node -> node.isIn(place)))
                throw new IOException("no region, site or node is named " + place);
        return nodes.stream().filter(node -> node.isIn(places)).toList();
    }

    public Site siteOfConsole(int console) {
        List<Site> served = sites.stream().filter(Site::consoles).toList();
        return served.get(console % served.size());
    }
}
