import dev.braid.client.BatchSender;
import dev.braid.client.Nodes;
import dev.braid.frame.Batch;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Offers a site a load through BatchSender, and prints each second's saved rows and backlog. It runs with the client of
 * c73b1ab too. Each source has four senders that take its oldest batch, as a StreamWriter has.
 *
 * <pre>BRAID_TOKEN=… java -cp 'build/lib/*' Overload.java URL,URL,URL ROWS_PER_BATCH SOURCES SECONDS:BATCHES_PER_S…</pre>
 */
void main(String[] arguments) throws Exception {
    Schema schema = Schema.parse("ts TIMESTAMP NOT NULL, target INET NOT NULL, rtt_us BIGINT");
    var sender = new BatchSender(
            Nodes.of(System.getenv("BRAID_TOKEN"), arguments[0].split(",")), null, "measurements", schema);
    int size = Integer.parseInt(arguments[1]);
    var saved = new AtomicLong();
    var failures = new AtomicLong();
    var queues = new ArrayList<BlockingQueue<long[]>>();
    for (int source = 0; source < Integer.parseInt(arguments[2]); source++) {
        var queue = new LinkedBlockingQueue<long[]>();
        queues.add(queue);
        String name = "s" + source;
        for (int i = 0; i < 4; i++)
            Thread.startVirtualThread(() -> {
                var rows = new Rows(schema);
                var random = new SplittableRandom();
                for (int row = 0; row < size; row++) {
                    rows.longs(0).add(0);
                    rows.nets(1).add((long) (0x0a000001 + (random.nextInt(2000) << 8)) << 32, 0, 32);
                    rows.longs(2).add(10_000 + random.nextInt(5000));
                }
                try {
                    while (true) {
                        long[] span = queue.take();
                        Arrays.fill(rows.longs(0).values(), span[0]);
                        sender.send(Batch.of(name, span[0], span[1], false, rows), _ -> failures.incrementAndGet());
                        saved.addAndGet(size);
                    }
                } catch (Exception e) {
                    e.printStackTrace();
                }
            });
    }
    long time = System.currentTimeMillis() / 1000 * 1000 + 1000, offered = 0, before = 0;
    for (String phase : Arrays.copyOfRange(arguments, 3, arguments.length)) {
        int seconds = Integer.parseInt(phase.split(":")[0]), rate = Integer.parseInt(phase.split(":")[1]);
        for (int second = 0; second < seconds; second++, time += 1000) {
            for (int i = 0; i < rate; i++) {
                long[] span = {time + 1000 * i / rate, time + 1000 * (i + 1) / rate};
                Thread.sleep(Math.max(0, span[1] - System.currentTimeMillis()));
                queues.forEach(queue -> queue.add(span));
                offered += (long) size * queues.size();
            }
            long now = saved.get();
            IO.println(phase + " saved " + (now - before) + " backlog " + (offered - now) + " failures " + failures.getAndSet(0));
            before = now;
        }
    }
}
