package dev.braid.lab.run;

import dev.braid.lab.plan.Condition;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.Step;
import dev.braid.lab.record.ClusterRecord;
import dev.braid.lab.record.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Injects faults, undoes each when its time is up, and logs them. */
public final class Faults {
    /** Of a fault that is never undone, only the start counts as a fault for the delay figures. */
    private static final long ONSET_MILLIS = 15_000;

    interface Action {
        void run() throws IOException, InterruptedException;
    }

    private final Plan plan;
    private final NodeProcesses nodes;
    private final @Nullable EmulatorProcess emulator;
    private final Consumer<String> say;
    private final List<ClusterRecord.Fault> log = Collections.synchronizedList(new ArrayList<>());
    private final List<Thread> undoing = Collections.synchronizedList(new ArrayList<>());
    private final CountDownLatch ending = new CountDownLatch(1);

    Faults(Plan plan, NodeProcesses nodes, @Nullable EmulatorProcess emulator, Consumer<String> say) {
        this.plan = plan;
        this.nodes = nodes;
        this.emulator = emulator;
        this.say = say;
    }

    public void kill(String places, double seconds, Step.Disk disk) throws IOException, InterruptedException {
        List<NodeProcess> victims = running(places);
        Action restart = () -> {
            for (NodeProcess victim : victims) victim.swapDisk(disk);
            for (NodeProcess victim : victims) victim.start();
            for (NodeProcess victim : victims) nodes.awaitReady(victim);
        };
        inject("kill " + places, places, seconds, () -> victims.forEach(NodeProcess::kill), restart);
    }

    void pause(String places, double seconds) throws IOException, InterruptedException {
        List<NodeProcess> victims = running(places);
        inject("pause " + places, places, seconds, () -> pause(victims, true), () -> pause(victims, false));
    }

    void stutter(String places, Step.Stutter step) throws IOException, InterruptedException {
        if (step.lasting() <= 0 || step.stoppedMs() <= 0 || step.runningMs() <= 0)
            throw new IOException("a stutter needs lasting, stopped_ms and running_ms");
        List<NodeProcess> victims = running(places);
        var over = new CountDownLatch(1);
        Thread stutterer = Thread.ofPlatform().daemon().unstarted(() -> {
            try {
                do {
                    pause(victims, true);
                    Thread.sleep(step.stoppedMs());
                    pause(victims, false);
                } while (!over.await(step.runningMs(), TimeUnit.MILLISECONDS));
            } catch (IOException | InterruptedException e) {
                nodes.findings.add(Promise.STEPS, "the stutter of " + places + " broke off: " + e);
            }
        });
        inject("stutter " + places, places, step.lasting(), stutterer::start, () -> {
            over.countDown();
            stutterer.join();
        });
    }

    public void impair(Condition paths, double seconds) throws IOException, InterruptedException {
        EmulatorProcess network = emulator;
        if (network == null) throw new IOException("there is no emulated network to impair");
        for (String place : paths.between()) plan.nodesIn(place);
        String what = (paths.cut() ? "cut " : "impair ") + String.join(" - ", paths.between());
        inject(what, "", seconds, () -> network.set(paths, true), () -> network.set(paths, false));
    }

    public List<Condition> impairments() {
        return emulator == null ? List.of() : emulator.faults();
    }

    /** A disturbance that lasts as long as the action. */
    void during(String what, String places, Action action) throws IOException, InterruptedException {
        long from = System.currentTimeMillis();
        say.accept(what);
        try {
            action.run();
        } finally {
            log.add(new ClusterRecord.Fault(what, from, System.currentTimeMillis(), places));
        }
    }

    /** Cuts every fault short, and waits until all are undone. */
    List<ClusterRecord.Fault> end() throws InterruptedException {
        ending.countDown();
        for (Thread thread : List.copyOf(undoing)) thread.join();
        return List.copyOf(log);
    }

    private void inject(String what, String places, double seconds, Action fault, Action undo)
            throws IOException, InterruptedException {
        long from = System.currentTimeMillis();
        say.accept(what);
        fault.run();
        if (seconds == 0) log.add(new ClusterRecord.Fault(what, from, from + ONSET_MILLIS, places));
        else
            undoing.add(Thread.ofPlatform().daemon().start(() -> {
                try {
                    ending.await(Math.round(1000 * seconds), TimeUnit.MILLISECONDS);
                    undo.run();
                    say.accept("over: " + what);
                } catch (IOException | InterruptedException e) {
                    nodes.findings.add(Promise.NODES, "after " + what + ": " + e.getMessage());
                }
                log.add(new ClusterRecord.Fault(what, from, System.currentTimeMillis(), places));
            }));
    }

    private List<NodeProcess> running(String places) throws IOException {
        List<NodeProcess> running =
                nodes.in(places).stream().filter(NodeProcess::isRunning).toList();
        if (running.isEmpty()) throw new IOException("no node of " + places + " is running");
        return running;
    }

    private static void pause(List<NodeProcess> victims, boolean on) throws IOException, InterruptedException {
        for (NodeProcess victim : victims) victim.pause(on);
    }
}
