package dev.braid.lab.run;

import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.LabFiles;
import dev.braid.lab.plan.Step;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Carries out a scenario's steps. It stops at the first that fails, since the later ones rely on it. */
final class Director {
    private static final Pattern VARIABLE = Pattern.compile("\\$\\{(\\w+)}");
    private static final int RETRY_MILLIS = 500;
    private static final int MOST_RESTART_WAIT_SECONDS = 60;

    private final Clock clock;
    private final Launcher launcher;
    private final NodeProcesses nodes;
    private final Faults faults;
    private final Consumer<String> say;
    private final Map<String, String> variables = new HashMap<>();

    Director(Clock clock, Launcher launcher, NodeProcesses nodes, Faults faults, Consumer<String> say) {
        this.clock = clock;
        this.launcher = launcher;
        this.nodes = nodes;
        this.faults = faults;
        this.say = say;
    }

    void run(List<Step> steps) {
        for (Step step : steps) {
            try {
                Clock.sleepUntil(clock.millisAt(step.at()));
                perform(step);
            } catch (IOException e) {
                say.accept("failed: " + e.getMessage());
                nodes.findings.add(Promise.STEPS, String.valueOf(e.getMessage()));
                return;
            } catch (InterruptedException e) {
                nodes.findings.add(Promise.STEPS, "the input ended before " + step);
                return;
            }
        }
    }

    private void perform(Step step) throws IOException, InterruptedException {
        switch (step) {
            case Step.Kill kill -> faults.kill(fill(kill.nodes()), kill.lasting(), kill.disk());
            case Step.Pause pause -> faults.pause(fill(pause.nodes()), pause.lasting());
            case Step.Stutter stutter -> faults.stutter(fill(stutter.nodes()), stutter);
            case Step.Impair impair -> {
                String paths = fill(LabFiles.MAPPER.writeValueAsString(impair.paths()));
                faults.impair(LabFiles.MAPPER.readValue(paths, Condition.class), impair.lasting());
            }
            case Step.CopyDisk copy -> {
                for (NodeProcess node : nodes.in(fill(copy.nodes())))
                    faults.during("copy the disk of " + node.node.name(), node.node.name(), node::copyDisk);
            }
            case Step.Restart restart -> {
                for (NodeProcess node : nodes.in(fill(restart.nodes()))) restart(node, restart.after());
            }
            case Step.Start start -> {
                say.accept("start " + fill(start.nodes()));
                for (NodeProcess node : nodes.in(fill(start.nodes()))) node.start();
            }
            case Step.Braid command -> command(command);
            case Step.MeasureHeap _ -> faults.during("measure the live heaps", "*", nodes::measureHeaps);
        }
    }

    private void restart(NodeProcess node, @Nullable String after) throws IOException, InterruptedException {
        variables.put("node", node.node.name());
        if (after != null) command(new Step.Braid(0, after, 0, null, null, MOST_RESTART_WAIT_SECONDS, null));
        faults.during("restart " + node.node.name(), node.node.name(), () -> {
            node.stop();
            node.start();
            nodes.awaitReady(node);
        });
    }

    private void command(Step.Braid step) throws IOException, InterruptedException {
        String line = fill(step.run());
        long deadline = System.currentTimeMillis() + Math.round(1000 * step.within());
        while (true) {
            boolean lastChance = System.currentTimeMillis() >= deadline;
            Launcher.Outcome outcome = launcher.run(List.of(line.split(" +")));
            Files.writeString(
                    launcher.directory().resolve("commands.log"),
                    "%.1f s: braid %s (exit %d)%n%s%n"
                            .formatted(
                                    clock.secondsAt(System.currentTimeMillis()),
                                    line,
                                    outcome.status(),
                                    outcome.output()),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
            if (step.saveAs() != null) Files.writeString(launcher.directory().resolve(step.saveAs()), outcome.output());
            if (satisfies(outcome, step)) break;
            if (lastChance)
                throw new IOException("braid " + line + " exited with " + outcome.status() + ", not as expected: "
                        + outcome.output().strip());
            Thread.sleep(Math.clamp(deadline - System.currentTimeMillis(), 0, RETRY_MILLIS));
        }
        say.accept("done: braid " + line);
    }

    private boolean satisfies(Launcher.Outcome outcome, Step.Braid step) throws IOException {
        if (outcome.status() != step.status()) return false;
        if (step.never() != null
                && Pattern.compile(fill(step.never())).matcher(outcome.output()).find()) return false;
        if (step.prints() == null) return true;
        Matcher match = Pattern.compile(fill(step.prints())).matcher(outcome.output());
        if (!match.find()) return false;
        for (String name : match.namedGroups().keySet()) variables.put(name, match.group(name));
        return true;
    }

    private String fill(String text) throws IOException {
        Matcher use = VARIABLE.matcher(text);
        while (use.find())
            if (!variables.containsKey(use.group(1))) throw new IOException("no step has set " + use.group());
        return use.replaceAll(name -> Matcher.quoteReplacement(variables.getOrDefault(name.group(1), "")));
    }
}
