import dev.braid.frame.*;
import java.lang.management.ManagementFactory;
import java.util.*;

/** Times what a node does with a request's body, up to its digest, and checks each batch against the one drawn. */
public final class ParseSpeed {
    public static void main(String[] args) {
        Schema schema = Workload.MEASUREMENTS;
        var clock = ManagementFactory.getThreadMXBean();
        for (int batchRows : new int[] {25, 1000, 100_000, 1}) {
            List<Batch> batches = new Workload("lanternet", 1, 1, batchRows, System.nanoTime()).draw(0).measured().getFirst();
            for (String format : List.of("export", "json", "binary")) {
                var bodies = new ArrayList<byte[]>();
                for (Batch batch : batches) bodies.add(format.equals("binary") ? batch.bytes() : JsonRows.exportLine(batch, schema, List.of()));
                var parser = new BatchParser(schema);
                var rounds = new ArrayList<Long>();
                for (int round = 0; round < 7; round++) {
                    long started = clock.getCurrentThreadCpuTime();
                    for (int i = 0; i < bodies.size(); i++) {
                        byte[] body = bodies.get(i);
                        boolean same = switch (format) {
                            case "export" -> Arrays.equals(JsonRows.exportLine(batches.get(i), schema, List.of()), body);
                            case "json" -> parser.json(body, 0, body.length, 0).batch().digest().equals(batches.get(i).digest());
                            default -> parser.binary(body).batch().digest().equals(batches.get(i).digest());
                        };
                        if (!same) throw new AssertionError("batch " + i + " changed");
                    }
                    rounds.add((clock.getCurrentThreadCpuTime() - started) / 400_000);
                }
                System.out.printf("%s, batches of %d: %s ns a row%n", format, batchRows, rounds);
            }
        }
    }
}
