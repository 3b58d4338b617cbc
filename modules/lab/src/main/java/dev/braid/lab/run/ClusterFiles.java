package dev.braid.lab.run;

import dev.braid.lab.plan.CheckedQuery;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.RunTokens;
import dev.braid.lab.plan.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes what an operator would: the key, the queries, the cluster file and tokens. The plan goes beside them. */
public final class ClusterFiles {
    static final String CLUSTER = "cluster.yaml";

    /** The cluster file once every spare node has been added. */
    static final String GROWN_CLUSTER = "grown.yaml";

    /** The grown cluster, without the trios that a site began with if its spare nodes form others. */
    static final String MOVED_CLUSTER = "moved.yaml";

    private static final String KEY = "cluster.key";
    private static final String QUERIES = "queries.sql";

    private ClusterFiles() {}

    public static RunTokens write(Plan plan, Launcher launcher) throws IOException, InterruptedException {
        Path directory = Files.createDirectories(launcher.directory());
        plan.write(directory);
        writeQueries(plan.scenario(), launcher);
        LabFiles.YAML.writeValue(
                directory.resolve(CLUSTER).toFile(), cluster(plan, node -> !node.spare(), ClusterFiles::firstTrios));
        if (plan.nodes().stream().anyMatch(Plan.Node::spare)) {
            LabFiles.YAML.writeValue(
                    directory.resolve(GROWN_CLUSTER).toFile(),
                    cluster(
                            plan,
                            _ -> true,
                            site -> Stream.concat(firstTrios(site).stream(), spareTrios(site).stream())
                                    .toList()));
            LabFiles.YAML.writeValue(
                    directory.resolve(MOVED_CLUSTER).toFile(),
                    cluster(plan, _ -> true, site -> spareTrios(site).isEmpty() ? firstTrios(site) : spareTrios(site)));
        }
        writeSecret(directory.resolve(KEY), launcher.output("keygen"));
        var tokens = new RunTokens(token(launcher, "ingest"), token(launcher, "read"), token(launcher, "admin"));
        writeSecret(directory.resolve(RunTokens.FILE), LabFiles.MAPPER.writeValueAsString(tokens));
        return tokens;
    }

    private static String token(Launcher launcher, String role) throws IOException, InterruptedException {
        return launcher.output("token", "--cluster", CLUSTER, "--role", role).strip();
    }

    private static void writeSecret(Path file, String secret) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, secret);
    }

    private static void writeQueries(Scenario scenario, Launcher launcher) throws IOException {
        String sql = Files.readString(launcher.home().resolve("examples/lanternet.sql"));
        for (String name : CheckedQuery.LANTERNET)
            if (!scenario.queries().lanternet().contains(name))
                sql = Pattern.compile("(?s)CREATE QUERY " + name + " (AS|WITH).*?;\n")
                        .matcher(sql)
                        .replaceFirst("");
        var script = new StringBuilder(sql);
        if (scenario.queries().lanternet().contains(CheckedQuery.SECOND_LEVEL))
            script.append(Files.readString(launcher.home().resolve("examples/lasting-incidents.sql")));
        for (CheckedQuery query : CheckedQuery.standing(scenario))
            if (!query.braidSelect().isEmpty())
                script.append("\nCREATE QUERY " + query.name() + " AS " + query.braidSelect() + ";\n");
        Files.writeString(
                launcher.directory().resolve(QUERIES), leavingSitesOut(script.toString(), scenario.queries()));
        for (var own : scenario.queries().scripts().entrySet())
            Files.writeString(launcher.directory().resolve(own.getKey() + ".sql"), own.getValue());
        for (Scenario.RunTimeQuery query : scenario.queries().runTime())
            for (int i = 0; i < query.versions().size(); i++)
                Files.writeString(
                        launcher.directory().resolve(query.name() + "-" + (i + 1) + ".sql"),
                        (i == 0 ? "CREATE" : "CREATE OR REPLACE") + " QUERY " + query.name() + " AS "
                                + CheckedQuery.named(query.versions().get(i)).braidSelect() + ";\n");
    }

    static String leavingSitesOut(String script, Scenario.Queries queries) {
        if (queries.leaveOutAfter().isEmpty()) return script;
        String option = "CREATE QUERY $1 WITH (leave_out_after = '" + queries.leaveOutAfter() + "'";
        return Pattern.compile("CREATE QUERY (\\w+) (AS|WITH \\()")
                .matcher(script)
                .replaceAll(head -> {
                    if (queries.waiting().contains(head.group(1))) return "$0";
                    return option + (head.group(2).equals("AS") ? ") AS" : ", ");
                });
    }

    private static List<List<Plan.Node>> firstTrios(Plan.Site site) {
        return IntStream.range(0, site.trios()).mapToObj(site::trio).toList();
    }

    /** Every three spare nodes of a site that has others. */
    private static List<List<Plan.Node>> spareTrios(Plan.Site site) {
        if (site.nodes().getFirst().spare()) return List.of();
        return site.nodes().stream()
                .filter(Plan.Node::spare)
                .gather(Gatherers.windowFixed(Plan.TRIO))
                .filter(nodes -> nodes.size() == Plan.TRIO)
                .toList();
    }

    private static Map<String, Object> cluster(
            Plan plan, Predicate<Plan.Node> included, Function<Plan.Site, List<List<Plan.Node>>> trios) {
        var file = new LinkedHashMap<String, Object>();
        file.put("secret_file", KEY);
        file.put("plaintext_http", true);
        file.put("sql", List.of(QUERIES));
        file.putAll(plan.scenario().cluster().settings());
        file.put(
                "sites",
                plan.sites().stream()
                        .filter(site -> site.nodes().stream().anyMatch(included))
                        .map(site -> site(site, included, trios.apply(site)))
                        .toList());
        return file;
    }

    private static Map<String, Object> site(
            Plan.Site site, Predicate<Plan.Node> included, List<List<Plan.Node>> trios) {
        var entry = new LinkedHashMap<String, Object>();
        entry.put("name", site.name());
        entry.put("region", site.region());
        entry.put("location", List.of(site.latitude(), site.longitude()));
        entry.put(
                "streams",
                site.feed()
                        ? List.of(PlannedSource.MEASUREMENTS, PlannedSource.ROUTE_CHANGES)
                        : List.of(PlannedSource.MEASUREMENTS));
        entry.put("consoles", site.consoles());
        if (!trios.equals(List.of(site.trio(0))))
            entry.put(
                    "ingest",
                    trios.stream()
                            .map(trio -> trio.stream().map(Plan.Node::name).toList())
                            .toList());
        entry.put(
                "nodes",
                site.nodes().stream().filter(included).map(ClusterFiles::node).toList());
        return entry;
    }

    private static Map<String, Object> node(Plan.Node node) {
        var entry = new LinkedHashMap<String, Object>();
        entry.put("name", node.name());
        entry.put("peer", node.host() + ":" + node.peerPort());
        entry.put("http", node.host() + ":" + node.httpPort());
        if (node.bindPort() != node.peerPort()) entry.put("peer_bind", node.host() + ":" + node.bindPort());
        return entry;
    }
}
