package dev.braid.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks a cluster file and turns it into a {@link ClusterFile}. */
final class ClusterFileReader {
    private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,5}) ?(MB|GB|TB)");
    private static final Pattern DURATION = Pattern.compile("([0-9]{1,6}) ?([smhd])");

    private final Path file;
    private final Map<NodeId, ClusterFile.Bind> binds = new TreeMap<>();
    private final Set<String> taken = new HashSet<>();

    ClusterFileReader(Path file) {
        this.file = file;
    }

    private Setting root() throws IOException {
        return Setting.parse(file)
                .allowing(
                        "secret_file",
                        "plaintext_http",
                        "tls",
                        "sql",
                        "peak",
                        "retention",
                        "retention_size",
                        "relay_mbit",
                        "alertmanager",
                        "tenant_quotas",
                        "sites");
    }

    ClusterFile.Live readLive() throws IOException {
        Setting root = root();
        // A file that is still being written must not turn alerts off.
        root.get("sites");
        return live(root);
    }

    private ClusterFile.Live live(Setting root) throws IOException {
        return new ClusterFile.Live(
                alertmanager(root.find("alertmanager")),
                root.find("tenant_quotas") instanceof Setting given ? TenantQuotas.read(given) : TenantQuotas.DEFAULT);
    }

    ClusterFile read() throws IOException {
        Setting root = root();
        Topology topology = topology(root.get("sites"));
        Setting tls = root.find("tls");
        if (tls != null && root.flag("plaintext_http"))
            throw tls.mistake("plaintext_http is set too; keep one of them");
        Path secretFile = existing(root.get("secret_file"), "make it with `braid keygen`");
        Setting relay = root.find("relay_mbit");
        var scripts = new ArrayList<ClusterFile.Script>();
        for (Setting script : root.items("sql"))
            scripts.add(new ClusterFile.Script(
                    script.text(), Setting.textOf(existing(script, "paths are relative to the cluster file"))));
        return new ClusterFile(
                topology,
                SecretFile.read(secretFile),
                List.copyOf(scripts),
                root.find("peak") instanceof Setting given ? peak(given) : ClusterFile.Peak.NONE,
                keepWindows(root.find("retention")),
                retentionBytes(root.find("retention_size")),
                relay == null ? Long.MAX_VALUE : (long) (relay.number(1, 100_000) * 125_000),
                root.flag("plaintext_http"),
                tls == null ? null : tls(tls),
                Collections.unmodifiableMap(binds),
                live(root),
                file,
                secretFile);
    }

    private static ClusterFile.Peak peak(Setting peak) {
        peak.allowing("rows_per_second", "queries");
        return new ClusterFile.Peak(
                peak.get("rows_per_second").number(1, 1e9),
                peak.get("queries").items().stream().map(Setting::text).toList());
    }

    private Topology topology(Setting list) {
        var sites = new ArrayList<Site>();
        for (Setting site : list.items()) sites.add(site(site));
        if (sites.isEmpty()) throw list.mistake("add at least one site");
        try {
            var withoutTrios = new Topology(sites);
            for (int i = 0; i < sites.size(); i++)
                sites.set(i, withTrios(sites.get(i), list.items().get(i), withoutTrios));
            return new Topology(sites);
        } catch (IllegalArgumentException e) {
            throw list.mistake(String.valueOf(e.getMessage()));
        }
    }

    private Site site(Setting site) {
        site.allowing("name", "region", "location", "streams", "consoles", "nodes", "ingest");
        String name = unique("site", name(site.get("name")), site.get("name"));
        var nodes = new ArrayList<Node>();
        for (Setting node : site.get("nodes").items()) nodes.add(node(node, name));
        if (nodes.isEmpty()) throw site.get("nodes").mistake("give " + name + " at least one node");
        return new Site(
                name,
                name(site.get("region")),
                location(site.find("location")),
                List.copyOf(new TreeSet<>(site.texts("streams"))),
                site.flag("consoles"),
                List.copyOf(nodes),
                List.of());
    }

    private Node node(Setting node, String site) {
        node.allowing("name", "peer", "http", "peer_bind", "http_bind", "postgres");
        var id = new NodeId(unique("node", name(node.get("name")), node.get("name")));
        String peer = address("peer address", node.get("peer"));
        String http = address("http address", node.get("http"));
        String postgres = node.find("postgres") instanceof Setting given ? bind(given, "") : null;
        var bind =
                new ClusterFile.Bind(bind(node.find("peer_bind"), peer), bind(node.find("http_bind"), http), postgres);
        if (!bind.equals(new ClusterFile.Bind(peer, http))) binds.put(id, bind);
        return new Node(id, site, peer, http);
    }

    private static Site withTrios(Site site, Setting setting, Topology topology) {
        List<Setting> ingest = setting.items("ingest");
        if (site.streams().isEmpty()) {
            if (ingest.isEmpty()) return site;
            throw setting.get("ingest").mistake("the site ingests no stream; add `streams` or remove this");
        }
        List<Setting> groups = ingest.isEmpty() || ingest.getFirst().isList() ? ingest : List.of(setting.get("ingest"));
        var chosen = new ArrayList<List<NodeId>>();
        for (Setting group : groups) chosen.add(members(group, topology));
        if (chosen.isEmpty()) chosen.add(List.of());
        return Trios.form(site, chosen, topology);
    }

    private static List<NodeId> members(Setting group, Topology topology) {
        var members = new ArrayList<NodeId>();
        for (Setting member : group.items()) {
            var id = new NodeId(member.text());
            if (!topology.contains(id)) throw member.mistake("no node is named " + id + "; list it under `nodes`");
            if (members.contains(id)) throw member.mistake(id + " is named twice; a trio is three different nodes");
            members.add(id);
        }
        if (members.size() != Trios.SIZE)
            throw group.mistake("name three nodes, or give a list of such lists for several trios");
        return members;
    }

    private static @Nullable Location location(@Nullable Setting location) {
        if (location == null) return null;
        List<Setting> degrees = location.items();
        if (degrees.size() != 2) throw location.mistake("write [latitude, longitude], such as [52.37, 4.90]");
        return new Location(degrees.get(0).number(-90, 90), degrees.get(1).number(-180, 180));
    }

    private static long keepWindows(@Nullable Setting retention) {
        if (retention == null) return ClusterFile.DEFAULT_KEEP_WINDOWS;
        var parts = DURATION.matcher(retention.text());
        if (!parts.matches()) throw retention.mistake("write a whole number and a unit, such as 90s, 30m, 24h or 7d");
        long seconds = Long.parseLong(parts.group(1))
                * switch (parts.group(2)) {
                    case "m" -> 60;
                    case "h" -> 3600;
                    case "d" -> 24 * 3600;
                    default -> 1;
                };
        if (seconds < ClusterFile.LEAST_KEEP_WINDOWS) throw retention.mistake("keep at least 1m");
        return seconds;
    }

    private static OptionalLong retentionBytes(@Nullable Setting size) {
        if (size == null) return OptionalLong.empty();
        var parts = SIZE.matcher(size.text());
        if (!parts.matches()) throw size.mistake("write a whole number and a unit, such as 500MB, 200GB or 2TB");
        return OptionalLong.of(Long.parseLong(parts.group(1))
                * switch (parts.group(2)) {
                    case "MB" -> 1_000_000L;
                    case "GB" -> 1_000_000_000L;
                    default -> 1_000_000_000_000L;
                });
    }

    private ClusterFile.Tls tls(Setting tls) {
        tls.allowing("certificate", "key");
        return new ClusterFile.Tls(path(tls.get("certificate")), path(tls.get("key")));
    }

    private @Nullable AlertmanagerSettings alertmanager(@Nullable Setting section) throws IOException {
        if (section == null) return null;
        return AlertmanagerSettings.read(section, each -> existing(each, "paths are relative to the cluster file"));
    }

    private String address(String kind, Setting setting) {
        return unique(kind, checked(setting, Names.problemWithAddress(setting.text())), setting);
    }

    private static String bind(@Nullable Setting setting, String advertised) {
        return setting == null ? advertised : checked(setting, Names.problemWithBind(setting.text()));
    }

    private static String name(Setting setting) {
        return checked(setting, Names.problemWithName(setting.text()));
    }

    private static String checked(Setting setting, @Nullable String problem) {
        if (problem != null) throw setting.mistake(problem);
        return setting.text();
    }

    private String unique(String kind, String value, Setting place) {
        if (!taken.add(kind + " " + value))
            throw place.mistake("the " + kind + " " + value + " is already in use above; choose another");
        return value;
    }

    private Path path(Setting setting) {
        return file.resolveSibling(setting.text());
    }

    private Path existing(Setting setting, String advice) {
        Path path = path(setting);
        if (!Files.exists(path) || Files.isDirectory(path))
            throw setting.mistake("there is no file " + path + "; " + advice);
        return path;
    }
}
