import module java.base;

import dev.braid.world.Machine;
import dev.braid.world.World;
import java.lang.management.ManagementFactory;

/** Samples the world's thread, to say in which methods each machine spends its time. A method's time includes its callees'. */
final class Profile {
    private final Map<String, Map<String, Long>> nanosByMachine = new HashMap<>();
    private final Thread sampler;
    private volatile boolean ended = !Boolean.getBoolean("profile");

    Profile(World world) {
        Thread sampled = Thread.currentThread();
        LongSupplier cpu = () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(sampled.threadId());
        sampler = Thread.ofPlatform().daemon().start(() -> {
            while (!ended) {
                long before = cpu.getAsLong();
                LockSupport.parkNanos(2_000_000);
                long nanos = cpu.getAsLong() - before;
                var byMethod = nanosByMachine.computeIfAbsent(world.running(), _ -> new HashMap<>());
                Stream.of(sampled.getStackTrace())
                        .filter(frame -> frame.getClassName().matches("dev\\.braid\\.(?!world|simulator)[^$]*"))
                        .filter(frame -> !frame.getMethodName().startsWith("lambda"))
                        .map(frame -> frame.getClassName().replaceAll(".*\\.", "") + "." + frame.getMethodName())
                        .distinct()
                        .forEach(method -> byMethod.merge(method, nanos, Long::sum));
            }
        });
    }

    void end() throws InterruptedException {
        ended = true;
        sampler.join();
    }

    void print(String title, List<Machine> machines, int seconds) {
        var nanos = new HashMap<String, Long>();
        for (Machine machine : machines)
            nanosByMachine.getOrDefault(machine.name(), Map.of()).forEach((method, some) -> nanos.merge(method, some, Long::sum));
        System.out.println("  us/s at " + title + ": " + nanos.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(Integer.getInteger("methods", 30))
                .map(entry -> entry.getKey() + " " + entry.getValue() / 1000 / seconds / machines.size())
                .collect(Collectors.joining(", ")));
    }
}
