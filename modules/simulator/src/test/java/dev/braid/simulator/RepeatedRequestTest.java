package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Api;
import dev.braid.catalog.Query;
import dev.braid.cluster.Node;
import dev.braid.cluster.NodeId;
import dev.braid.world.Machine;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node sends a change again until it is answered, so a new placer may get one that has long taken effect. */
class RepeatedRequestTest extends TableScenario {
    private static final String ROWS = "measurements";

    private final List<Api.Response> answers = new ArrayList<>();
    private NodeId placer;
    private NodeId holder;
    private NodeId other;

    @BeforeEach
    void startCluster() {
        start(ROWS);
        placer = cluster.placers().getFirst();
        List<NodeId> rest = cluster.topology.nodes().stream()
                .map(Node::id)
                .filter(node -> !node.equals(placer))
                .toList();
        holder = rest.stream()
                .filter(node -> !cluster.catalog().members().contains(node)
                        && !siteOf(node).equals(siteOf(placer)))
                .findFirst()
                .orElseThrow();
        other = rest.stream().filter(node -> !node.equals(holder)).findFirst().orElseThrow();
    }

    @Test
    void aReplacementDoesNotUndoALaterOne() {
        Runnable heal = loseTheAnswerTo("POST", List.of("queries"), query("earlier", ROWS));
        Query earlier = newest();
        assertThat(earlier.sql()).contains("earlier");
        Requests.ok(cluster, other, "POST queries", query("later", ROWS));
        Api.Response answer = answerAfter(heal);
        assertThat(newest().sql()).contains("later");
        assertThat(Requests.json(answer).at("/queries/0/first_window").asLong()).isEqualTo(earlier.firstWindow());
    }

    @Test
    void aDropDoesNotTakeTheQueryThatFollowedIt() {
        Runnable heal = loseTheAnswerTo("DELETE", List.of("queries", "q"), "");
        assertThat(newest().isOpen()).isFalse();
        Requests.ok(cluster, other, "POST queries", query("later", ROWS));
        answerAfter(heal);
        assertThat(newest().isOpen()).isTrue();
    }

    @Test
    void aDropThatTookEffectIsConfirmed() {
        answerAfter(loseTheAnswerTo("DELETE", List.of("queries", "q"), ""));
    }

    /** The placer dies as the change begins, and the node that holds the request is cut off until the next has finished it. */
    private Runnable loseTheAnswerTo(String method, List<String> path, String body) {
        Query old = newest();
        ask(holder, method, path, body);
        assertThat(world.runUntil(() -> newest().holdWindow() != Query.OPEN, Duration.ofSeconds(5)))
                .isTrue();
        Predicate<Machine> away = machine -> machine.equals(cluster.machine(holder));
        Runnable heal = world.network().cut(away, away.negate());
        cluster.machine(placer).kill();
        world.runUntil(() -> newest().id() != old.id() || !newest().isOpen(), Duration.ofSeconds(15));
        world.runFor(Duration.ofSeconds(1));
        assertThat(answers).isEmpty();
        return heal;
    }

    private Api.Response answerAfter(Runnable heal) {
        heal.run();
        assertThat(world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(30)))
                .isTrue();
        Api.Response answer = answers.getFirst();
        assertThat(answer.status())
                .as(new String(answer.json(), StandardCharsets.UTF_8))
                .isEqualTo(200);
        return answer;
    }

    private void ask(NodeId at, String method, List<String> path, String body) {
        var request = new Api.Request(method, path, Map.of(), body.getBytes(StandardCharsets.UTF_8));
        var node = cluster.running(at);
        node.loop().schedule(0, () -> node.member().api().handle(request, answers::add));
    }

    private String siteOf(NodeId node) {
        return cluster.topology.node(node).site();
    }
}
