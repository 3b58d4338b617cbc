package dev.braid.lab.net;

import dev.braid.lab.plan.Hosts;
import dev.braid.lab.plan.Plan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Passes on the TCP connections between site mates. It can't delay or lose their packets, so it ends the connections of a
 * site whose own paths are impaired, and the nodes send datagrams instead.
 *
 * <p>Each direction has a thread of the kernel's. Virtual threads would queue for a carrier, and so delay every site's
 * receipts unseen. See journal/the-number.md.
 */
final class SitePipes {
    private final Map<Socket, String> sitesBySocket = new ConcurrentHashMap<>();
    private volatile Set<String> impairedSites = Set.of();

    void listen(Plan.Node node) throws IOException {
        var door = new ServerSocket();
        door.bind(new InetSocketAddress(Hosts.LOOPBACK, node.peerPort()));
        Thread.ofVirtual().start(() -> {
            try (door) {
                while (true) {
                    Socket client = door.accept();
                    Thread.ofPlatform().daemon().start(() -> serve(client, node));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    void impair(Set<String> sites) throws IOException {
        impairedSites = sites;
        for (var entry : sitesBySocket.entrySet())
            if (sites.contains(entry.getValue())) entry.getKey().close();
    }

    private void serve(Socket client, Plan.Node node) {
        sitesBySocket.put(client, node.site());
        try (client;
                var server = new Socket(Hosts.LOOPBACK, node.bindPort())) {
            if (impairedSites.contains(node.site())) return;
            Thread.ofPlatform().daemon().start(() -> pump(server, client));
            pump(client, server);
        } catch (IOException nodeIsDown) {
            // The client's socket is closed, which is all that it would learn from the node.
        } finally {
            sitesBySocket.remove(client);
        }
    }

    private static void pump(Socket from, Socket to) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            from.getInputStream().transferTo(to.getOutputStream());
        } catch (IOException ended) {
            // Both are closed.
        }
    }
}
