import dev.braid.client.BatchSender;
import dev.braid.client.Nodes;
import dev.braid.client.StreamWriter;
import dev.braid.frame.Schema;
import java.nio.file.Path;
import java.util.ArrayList;

/** Writers NAME COUNT URLS: so many sources share one sender, and so its WebSockets. Each line of input goes to all of them as a row. */
public class Writers {
    public static void main(String[] args) throws Exception {
        Schema schema = Schema.parse("ts TIMESTAMP NOT NULL, v BIGINT");
        var sender = new BatchSender(Nodes.of(System.getenv("BRAID_TOKEN"), args[2].split(",")), "a", "m", schema);
        var writers = new ArrayList<StreamWriter>();
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            String source = args[0] + "." + i;
            writers.add(new StreamWriter(sender, source, schema, Path.of("spool-" + source), (batch, receipt) ->
                    System.out.println(System.currentTimeMillis() + " saved " + source + " " + receipt)));
        }
        Thread.ofPlatform().daemon().start(() -> {
            for (long before = System.currentTimeMillis(), now; ; before = now) {
                java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                now = System.currentTimeMillis();
                if (now - before > 150) System.out.println(now + " stalled " + (now - before));
            }
        });
        System.out.println("joined");
        for (String line; (line = IO.readln()) != null; )
            for (StreamWriter writer : writers) writer.add(Long.parseLong(line.replaceAll("\\D", "")));
        for (StreamWriter writer : writers) writer.close();
    }
}
