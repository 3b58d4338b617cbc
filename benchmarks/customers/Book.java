package dev.braid.lab.check;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import dev.braid.lab.data.MadeRows;
import dev.braid.lab.data.RowMaker;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.Plan;
import dev.braid.lab.plan.PlannedSource;
import java.util.*;
import java.util.stream.IntStream;

/** Customers, their prefixes and their rules. Customer n has a share of 1/n, so the first has 4,000 rules and the last four. */
final class Book {
    static final int CUSTOMERS = 1000;
    static final int RULES = 30_000;

    record Rule(String customer, String name, String kind, Net prefix, long limit, int places, int seconds, boolean muted) {
        boolean isAboutRoutes() {
            return kind.equals("withdrawn") || kind.equals("origin");
        }

        String json() {
            return """
                    {"customer":"%s","name":"%s","kind":"%s","prefix":"%s","%s":%d,"places":%d,"seconds":%d,"muted_until":%s}"""
                    .formatted(customer, name, kind, NetText.formatPrefix(prefix), isAboutRoutes() ? "origin_as" : "threshold",
                            limit, places, seconds, muted ? "4000000000000" : "null");
        }
    }

    final List<Rule> rules = new ArrayList<>();
    final Map<String, Set<Net>> holdings = new TreeMap<>();

    private final Random random;
    private final Map<Net, Long> origins = new HashMap<>();

    Book(Plan plan, Clock clock) {
        random = new Random(plan.scenario().seed());
        List<Net> measured = sample(plan, clock);
        double shares = IntStream.rangeClosed(1, CUSTOMERS).mapToDouble(n -> 1.0 / n).sum();
        double due = 0;
        for (int n = 1; n <= CUSTOMERS; n++) {
            due += RULES / shares / n;
            var held = new LinkedHashSet<Net>();
            holdings.put(customer(n - 1), held);
            for (int rule = 0; rules.size() < Math.round(due); rule++) {
                Net drawn = measured.get(random.nextInt(measured.size()));
                if (rule % 2 == 0) held.addLast(random.nextInt(20) == 0 ? drawn.truncate(drawn.length() - 8) : drawn);
                boolean pries = random.nextInt(100) == 0;
                rules.add(draw(customer(n - 1), "rule " + rule, pries ? drawn : held.getLast()));
            }
        }
    }

    static String customer(int index) {
        return "c%03d".formatted(index % CUSTOMERS);
    }

    static Net net(long address, int length) {
        Net whole = MadeRows.isV4(address) ? new Net(address << 32, 0, 32) : new Net(address, 0, Net.V6 + 128);
        return whole.truncate(length);
    }

    static Net measuredPrefix(long address) {
        return net(address, MadeRows.isV4(address) ? 24 : 48);
    }

    Rule draw(String customer, String name, Net prefix) {
        String kind = List.of("loss", "loss", "latency", "latency", "slower", "slower", "withdrawn", "origin").get(random.nextInt(8));
        long limit = switch (kind) {
            case "loss" -> 5 + random.nextInt(30);
            case "latency" -> 200 + random.nextInt(200);
            case "slower" -> 20 + random.nextInt(100);
            default -> origins.getOrDefault(prefix, 64500L);
        };
        return new Rule(customer, name, kind, prefix, limit, 1 + random.nextInt(4) / 3, 1 + random.nextInt(3), random.nextInt(20) == 0);
    }

    String holdingsJson() {
        var rows = new ArrayList<String>();
        holdings.forEach((customer, held) -> held.forEach(prefix ->
                rows.add("{\"customer\":\"%s\",\"prefix\":\"%s\"}".formatted(customer, NetText.formatPrefix(prefix)))));
        return rows.toString();
    }

    /** The prefixes in the probes' first second, so the busy ones are all there. */
    private List<Net> sample(Plan plan, Clock clock) {
        var maker = new RowMaker(plan.scenario(), clock);
        var rows = new MadeRows();
        var measured = new TreeSet<Net>();
        for (PlannedSource source : PlannedSource.allOf(plan))
            for (int batch = 1; batch <= (source.feed() ? 1000 : 4); batch++) {
                maker.make(source, batch, rows);
                for (int row = 0; row < rows.size; row++)
                    if (!source.feed()) measured.add(measuredPrefix(rows.addresses[row]));
                    else if (rows.values[row] != MadeRows.NULL) origins.put(net(rows.addresses[row], rows.details[row]), rows.values[row]);
            }
        return List.copyOf(measured);
    }
}
