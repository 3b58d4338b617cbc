package dev.braid.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks each of a sender's nodes which site it is at. A small site's trio has nodes of its neighbour, so a node that lends to
 * another site speaks for the sender only together with all its other addresses.
 *
 * @param site null unless the answers show just one
 * @param trouble why there is none
 * @param isAmbiguous whether asking again can't help
 */
public record SiteQuestion(@Nullable String site, IOException trouble, boolean isAmbiguous) {
    /** For the other answers, once one has come. */
    private static final long STRAGGLER_MILLIS = 1000;

    /** It takes about 3 s at most. */
    public static SiteQuestion ask(Nodes nodes, String stream) throws InterruptedException {
        var answers = new ExecutorCompletionService<JsonNode>(Thread::startVirtualThread);
        for (URI node : nodes.addresses()) answers.submit(() -> ask(nodes, node, stream));
        SortedSet<String> sites = new TreeSet<>(), borrowers = new TreeSet<>();
        List<IOException> failures = new ArrayList<>();
        int answered = 0;
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Nodes.TIMEOUT_MILLIS);
        while (answered + failures.size() < nodes.count()
                && answers.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS) instanceof Future<JsonNode> next)
            try {
                sites.add(next.get().path("site").asText());
                next.get().path("lends_to").forEach(other -> borrowers.add(other.asText()));
                if (answered++ == 0 && borrowers.isEmpty())
                    deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(STRAGGLER_MILLIS);
            } catch (ExecutionException e) {
                failures.add(e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause()));
            }
        boolean isShown = sites.size() == 1 && (borrowers.isEmpty() || (answered == nodes.count() && answered > 1));
        boolean isAmbiguous = sites.size() > 1 || (!borrowers.isEmpty() && nodes.count() == 1);
        String only = isShown ? sites.first() : null;
        sites.addAll(borrowers);
        String reason =
                "these addresses can be those of " + String.join(" or ", sites) + "; name the site, as with --site";
        if (isAmbiguous) return new SiteQuestion(null, new RefusedException(421, reason, 0), true);
        if (answered > 0) return new SiteQuestion(only, new IOException("until all of them answer, " + reason), false);
        if (failures.size() == nodes.count() && failures.stream().allMatch(RefusedException.class::isInstance))
            return new SiteQuestion(null, failures.getFirst(), false);
        failures.removeIf(RefusedException.class::isInstance);
        return new SiteQuestion(
                null,
                failures.isEmpty() ? new IOException("no node gave an answer in time") : failures.getFirst(),
                false);
    }

    /** Asks until the nodes show their site, or refuse for good. */
    public static String await(Nodes nodes, String stream, Consumer<IOException> trouble)
            throws RefusedException, InterruptedException {
        var name = new SiteName(nodes, stream, null);
        name.await(trouble);
        return Objects.requireNonNull(name.known());
    }

    /** False also if only some of a lending site's nodes have answered. */
    boolean wasAnswered() {
        return site != null || isAmbiguous;
    }

    private static JsonNode ask(Nodes nodes, URI node, String stream) throws IOException {
        String path = "/v1/streams/" + URLEncoder.encode(stream, StandardCharsets.UTF_8) + "/site";
        try (InputStream body = Replies.bodyOf(nodes.open(node, path))) {
            JsonNode answer = Replies.JSON.readTree(body);
            if (!answer.path("site").isTextual()) throw new IOException(node.getAuthority() + " names no site");
            return answer;
        }
    }
}
