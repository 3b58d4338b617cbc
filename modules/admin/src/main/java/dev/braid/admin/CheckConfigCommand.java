package dev.braid.admin;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.AlertmanagerSettings;
import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.cluster.SecretPermissions;
import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.cluster.Trio;
import dev.braid.cluster.Trios;
import dev.braid.control.consensus.InitialCatalog;
import dev.braid.control.consensus.Members;
import dev.braid.frame.StreamDefinition;
import dev.braid.gateway.http.Certificate;
import dev.braid.platform.Tool;
import dev.braid.sql.SqlPlanner;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code braid check-config}. */
@Command(name = "check-config", description = "Checks a cluster file and its SQL, with no cluster running.")
public final class CheckConfigCommand implements Tool {
    /** About 25 ms one way, beyond which a trio's round trips cost the deadline. */
    private static final double FAR_KILOMETRES = 2100;

    @Mixin
    ClusterOption clusterFile;

    private final List<String> doubts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        ClusterFile file = clusterFile.read();
        Topology topology = file.topology();
        List<NodeId> members = Members.founding(topology);
        Catalog catalog = InitialCatalog.plan(file, new SqlPlanner(), members.getFirst(), System.currentTimeMillis())
                .build(members, members.getFirst(), 0)
                .catalog();
        checkMachineSettings(file);
        checkSites(catalog);
        AlertmanagerSettings alerts = file.live().alertmanager();
        for (String name : alerts == null ? List.<String>of() : alerts.queries())
            if (catalog.queries().stream().noneMatch(query -> query.name().equalsIgnoreCase(name)))
                doubts.add("alertmanager names the query " + name + ", which no script declares");
        Screen.print("%s is usable: %s at %s in %s, %s and %s."
                .formatted(
                        clusterFile.path,
                        Screen.count(topology.nodes().size(), "node"),
                        Screen.count(topology.sites().size(), "site"),
                        Screen.count(topology.regions().size(), "region"),
                        Screen.count(catalog.streams().size(), "stream"),
                        Screen.count(catalog.queries().size(), "query")));
        Screen.print("The catalog's first members would be "
                + members.stream().map(NodeId::name).collect(Collectors.joining(", ")) + ".");
        for (String doubt : doubts) Screen.print("Note: " + doubt + ".");
        return 0;
    }

    private void checkMachineSettings(ClusterFile file) throws IOException {
        ClusterFile.Tls tls = file.tls();
        for (Path secret : file.secretFiles())
            if (SecretPermissions.isExposed(secret))
                doubts.add("every user of this machine can read " + secret
                        + "; run `chmod o-rw` on it, as a node does before it starts");
        if (tls != null) checkCertificate(tls);
        if (file.plaintextHttp())
            doubts.add(
                    "with plaintext_http, tokens and results cross the network unencrypted; use `tls` outside a private network");
        else if (tls == null
                && file.topology().nodes().stream()
                        .anyMatch(node -> !node.http().matches("(127\\.|localhost:|\\[::1]).*")))
            doubts.add(
                    "with neither `tls` nor `plaintext_http`, HTTP is served on loopback addresses only, so probes can't reach the nodes");
    }

    /** The files may exist only on the nodes, but any that are here must be ones that a node would serve. */
    private void checkCertificate(ClusterFile.Tls tls) throws IOException {
        List<Path> missing = Stream.of(tls.certificate(), tls.key())
                .filter(pem -> !Files.isReadable(pem))
                .toList();
        for (Path pem : missing) doubts.add(pem + " can't be read here, and every node needs it");
        if (missing.contains(tls.certificate())) return;
        try (InputStream pem = Files.newInputStream(tls.certificate())) {
            ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem)).checkValidity();
        } catch (CertificateExpiredException | CertificateNotYetValidException outOfDate) {
            throw new MalformedException(tls.certificate() + " is not valid today (" + outOfDate.getMessage() + ")");
        } catch (CertificateException _) {
            throw new MalformedException(tls.certificate() + " holds no PEM certificate");
        }
        if (missing.isEmpty()) Certificate.load(tls);
    }

    private void checkSites(Catalog catalog) {
        Topology topology = catalog.topology();
        if (topology.sites().stream().noneMatch(Site::consoles))
            doubts.add("no site has `consoles: true`, so results can't be read anywhere");
        for (StreamDefinition stream : catalog.streams())
            if (topology.sites().stream().noneMatch(site -> site.streams().contains(stream.name())))
                doubts.add("no site ingests the stream " + stream.name());
        for (Site site : topology.sites()) {
            for (String stream : site.streams())
                if (catalog.findStream(stream) == null)
                    doubts.add(site.name() + " ingests " + stream + ", which no script declares");
            if (site.consoles() && site.nodes().size() < 2)
                doubts.add(site.name() + " has consoles and one node, so they have no second gateway there");
            for (Trio trio : site.trios())
                trio.members().stream()
                        .filter(member -> site.location() != null
                                && topology.siteOf(member).kilometresTo(site) > FAR_KILOMETRES)
                        .findFirst()
                        .ifPresent(member -> doubts.add(member + " takes the ingest of " + site.name()
                                + " from far away, which slows its receipts and windows; give the site three nodes"));
            for (Trio trio : site.trios())
                if (trio.members().stream()
                                .map(member -> topology.node(member).host())
                                .distinct()
                                .count()
                        < Math.min(
                                Trios.SIZE,
                                site.nodes().stream().map(Node::host).distinct().count()))
                    doubts.add("two of " + trio.members() + " share a machine, whose loss would stop " + site.name()
                            + " and could lose batches; name nodes of different machines in its `ingest`");
        }
    }
}
