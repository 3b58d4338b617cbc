package dev.braid.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid upgrade}. The placer decides each step, so this only asks for the next and shows it. */
@Command(
        name = "upgrade",
        description =
                "Takes the running cluster to a release that is staged on its machines. Run it again after any failure.")
public final class UpgradeCommand implements Tool {
    private static final Duration PAUSE = Duration.ofMillis(700);

    /** A node that has just switched may count as away for a moment. */
    private static final Duration RETURN_TIME = Duration.ofSeconds(10);

    @Mixin
    Connection cluster;

    @Parameters(
            paramLabel = "VERSION",
            description = "Such as 0.7.1. An earlier one with the same numbers is the way back.")
    String release;

    @Option(names = "--canary", split = ",", paramLabel = "NODE", description = "Upgrades only these nodes.")
    List<String> canaries = List.of();

    @Option(names = "--dry-run", description = "Checks every node's data and says the way, but changes nothing.")
    boolean isDryRun;

    @Option(names = "--force", description = "Restarts, one at a time, even the nodes that ok-to-stop refuses.")
    boolean isForced;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to go on with no progress. The default is 300.")
    int waitSeconds = 300;

    private final Set<String> said = new HashSet<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ObjectNode body = Connection.object().put("release", release);
        canaries.forEach(body.putArray("nodes")::add);
        String path = "upgrade?dry_run=" + isDryRun + "&force=" + isForced, standing = "";
        boolean isInTouch = false;
        for (long since = System.nanoTime(); ; Thread.sleep(PAUSE)) {
            JsonNode page;
            try {
                if (!isInTouch && !cluster.findsPlacer()) throw new IOException("no placer answers");
                page = cluster.send("POST", path, body);
                isInTouch = true;
            } catch (IOException | MalformedException failure) {
                // The node that was asked, or the placer, may be handing over.
                if (standing.isEmpty() || isOver(since, Duration.ofSeconds(waitSeconds))) throw failure;
                isInTouch = false;
                continue;
            }
            String stage = page.path("stage").asText(), now = stage + page.path("left") + " " + page.path("prepared");
            if (!now.equals(standing)) since = System.nanoTime();
            standing = now;
            boolean isWhole = page.path("away").isEmpty();
            if (stage.equals("done") && !isWhole && !isOver(since, RETURN_TIME)) continue;
            cluster.show(page, this::describe);
            if (stage.equals("done") || stage.equals("checked")) return isWhole ? 0 : 1;
            if (stage.equals("refused") || stage.equals("failed")) return 1;
            if (isOver(since, Duration.ofSeconds(waitSeconds))) {
                System.err.println("No progress for " + waitSeconds + " s. See `braid status`, and run this again.");
                return 1;
            }
        }
    }

    private static boolean isOver(long sinceNanos, Duration time) {
        return System.nanoTime() - sinceNanos > time.toNanos();
    }

    private void describe(JsonNode page) {
        if (page.has("way"))
            say("The way is " + page.path("way").asText() + ": "
                    + page.path("why").asText() + ".");
        page.path("notes").forEach(note -> say("  " + note.asText() + "."));
        int upgraded = page.path("upgraded").asInt(), left = page.path("left").asInt();
        String count = upgraded + " of " + (upgraded + left) + " nodes run " + release + ".";
        switch (page.path("stage").asText()) {
            case "preparing" -> say("Checked and warm on " + page.path("prepared") + " of " + left + " nodes.");
            case "rolling" -> {
                if (said.add(page.path("handing_over").toString()))
                    say(count + " Handing over: " + names(page.path("handing_over")) + ".");
            }
            case "switching" -> say("The switch is committed.");
            case "checked" -> say("No node objects: " + left + " have passed the check, and nothing has changed.");
            case "refused" -> say("Refused" + (upgraded == 0 ? ", and nothing has changed:" : ". " + count));
            case "failed" ->
                say("Stopped. " + count + " Run this again to go on, or with the earlier version to go back.");
            case "done" -> say("Done: " + count);
            default -> {}
        }
        String prefix = page.path("stage").asText().equals("waiting") ? "Waiting: " : "  ";
        page.path("reasons").forEach(reason -> say(prefix + reason.asText()));
        if (page.path("away").isEmpty()) return;
        String away = "Out of reach, and left out: " + names(page.path("away")) + ".";
        say(page.path("stage").asText().equals("done") ? away + " Run this again when they are back." : away);
    }

    private static String names(JsonNode list) {
        return list.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
    }

    private void say(String line) {
        if (said.add(line)) Screen.print(line);
    }
}
