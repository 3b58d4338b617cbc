package dev.braid.cluster;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sites, nodes and trios of a cluster, in the order of their names. Immutable. */
public final class Topology {
    /**
     * Names the trio that keeps the tables which statements change, and a site that stands for it. That site has no nodes or streams and is
     * not among {@link #sites()}, so nothing can suspend it. No user's site can have the name.
     */
    public static final String TABLES = "_tables";

    private final Map<String, Site> sites = new HashMap<>();
    private final Map<String, Trio> trios = new HashMap<>();
    private final Map<Integer, Node> nodesByCode = new HashMap<>();
    private final List<Site> siteList;
    private final List<Trio> trioList;
    private final List<Node> nodeList;
    private final List<String> regions;
    private final Map<String, List<Site>> nearest = new ConcurrentHashMap<>();

    public Topology(Collection<Site> sites) {
        for (Site site : sites) {
            if (this.sites.put(site.name(), site) != null)
                throw new IllegalArgumentException("two sites are named " + site.name());
            site.trios().forEach(trio -> trios.put(trio.name(), trio));
            for (Node node : site.nodes()) {
                Node clash = nodesByCode.put(node.id().code(), node);
                if (clash != null)
                    throw new IllegalArgumentException(
                            "the nodes " + clash.id() + " and " + node.id() + " can't be told apart: rename one");
            }
        }
        siteList = new TreeMap<>(this.sites)
                .values().stream().filter(site -> !site.name().equals(TABLES)).toList();
        trioList = List.copyOf(new TreeMap<>(trios).values());
        regions = siteList.stream().map(Site::region).distinct().sorted().toList();
        nodeList = nodesByCode.values().stream()
                .sorted(Comparator.comparing(Node::id))
                .toList();
    }

    public List<Site> sites() {
        return siteList;
    }

    /** What the constructor needs to make it again. */
    public List<Site> allSites() {
        return Stream.concat(siteList.stream(), Stream.ofNullable(sites.get(TABLES)))
                .toList();
    }

    public List<Trio> trios() {
        return trioList;
    }

    public List<Node> nodes() {
        return nodeList;
    }

    public List<String> regions() {
        return regions;
    }

    public @Nullable Node findNode(int code) {
        return nodesByCode.get(code);
    }

    public boolean contains(NodeId id) {
        Node node = findNode(id.code());
        return node != null && node.id().name().equals(id.name());
    }

    /** The other sites, nearest first. */
    public List<Site> nearestTo(Site site) {
        return site.equals(sites.get(site.name()))
                ? nearest.computeIfAbsent(site.name(), _ -> sortFrom(site))
                : sortFrom(site);
    }

    private List<Site> sortFrom(Site site) {
        return siteList.stream()
                .filter(other -> !other.name().equals(site.name()))
                .sorted(Comparator.comparingDouble(site::kilometresTo))
                .toList();
    }

    /** This topology with a site added, or put in the place of the one with its name. */
    public Topology with(Site site) {
        var changed = new TreeMap<>(sites);
        changed.put(site.name(), site);
        return new Topology(changed.values());
    }

    public Topology without(Site site) {
        return new Topology(sites.values().stream()
                .filter(other -> !other.name().equals(site.name()))
                .toList());
    }

    /** Null until the first table needs it. */
    public @Nullable Trio tableTrio() {
        return trios.get(TABLES);
    }

    /** Where a trio is, for estimates. The table trio's members are near each other, and any site will do until it has been formed. */
    public Site placeOf(String trio) {
        if (!trio.equals(TABLES)) return site(trio(trio).site());
        return tableTrio() instanceof Trio formed ? siteOf(formed.members().getFirst()) : siteList.getFirst();
    }

    public Topology withTableTrio(List<NodeId> members) {
        return with(
                new Site(TABLES, "", null, List.of(), false, List.of(), List.of(new Trio(TABLES, TABLES, members))));
    }

    public @Nullable Site findSite(String name) {
        return name.equals(TABLES) ? null : sites.get(name);
    }

    public Node node(NodeId id) {
        return Objects.requireNonNull(findNode(id.code()), id.name());
    }

    /** This topology with a trio in the place of the one with its name. */
    public Topology with(Trio trio) {
        Site site = site(trio.site());

        return with(site.withTrios(site.trios().stream()
                .map(other -> other.name().equals(trio.name()) ? trio : other)
                .toList()));
    }

    public Site site(String name) {
        return Objects.requireNonNull(sites.get(name), name);
    }

    public Site siteOf(NodeId id) {
        return site(node(id).site());
    }

    public Trio trio(String name) {
        return Objects.requireNonNull(trios.get(name), name);
    }
}
