package dev.braid.frame;

/** What every saved row obeys, whichever format it came in. */
public final class RowRules {
    public static final int MAX_TEXT_LENGTH = 65_535;

    private static final long DECIMAL_LIMIT = 1_000_000_000_000_000_000L;

    /** Hears of each broken rule, column by column. */
    public interface Listener {
        void broken(int row, String problem);
    }

    private RowRules() {}

    /** Checks a stream's rows, whose timestamps must lie from {@code from} up to {@code until}. */
    public static void check(Rows rows, long from, long until, Listener listener) {
        int count = rows.size();
        for (int c = 0; c < rows.schema().size(); c++) {
            Field field = rows.schema().field(c);
            Column column = rows.column(c);
            if (!field.nullable() && column.mayHaveNulls())
                for (int row = 0; row < count; row++)
                    if (column.isNull(row)) listener.broken(row, field.name() + " is missing");
            if (!surelyValid(field.type().kind(), column)) checkValues(field, column, listener);
        }
        long[] times = rows.longs(0).values();
        for (int row = 0; row < count; row++)
            if (times[row] < from || times[row] >= until)
                listener.broken(
                        row, "ts " + times[row] + " is not from " + from + " up to " + until + unitsHint(times[row]));
    }

    /** What to add to a complaint about a time that looks like seconds, microseconds or nanoseconds since the epoch. */
    public static String unitsHint(long time) {
        boolean seconds = time >= 1_000_000_000L && time < 10_000_000_000L;
        if (!seconds && time < 1_000_000_000_000_000L) return "";
        return "; times are in milliseconds, and " + time + " looks like " + (seconds ? "seconds" : "a smaller unit");
    }

    /** Spares the commonest columns a branch for each row. */
    private static boolean surelyValid(Type.Kind kind, Column column) {
        if (kind != Type.Kind.INET) return kind == Type.Kind.BIGINT || kind == Type.Kind.TIMESTAMP;
        short[] shapes = ((NetColumn) column).shapes();
        int others = 0;
        for (int row = 0; row < column.size; row++) others |= (shapes[row] - 32) * (shapes[row] - Net.V6 - 128);
        return others == 0;
    }

    private static void checkValues(Field field, Column column, Listener listener) {
        for (int row = 0; row < column.size(); row++)
            if (!column.isNull(row) && !valid(field.type().kind(), column, row))
                listener.broken(
                        row,
                        field.name()
                                + (column instanceof TextColumn
                                        ? " is longer than " + MAX_TEXT_LENGTH + " characters"
                                        : " is out of range for " + field.type()));
    }

    static boolean valid(Type.Kind kind, Column column, int row) {
        return switch (kind) {
            case BIGINT, TIMESTAMP -> true;
            case BOOLEAN -> (((LongColumn) column).get(row) & ~1L) == 0;
            case DOUBLE -> Double.isFinite(Double.longBitsToDouble(((LongColumn) column).get(row)));
            case DECIMAL ->
                ((LongColumn) column).get(row) > -DECIMAL_LIMIT && ((LongColumn) column).get(row) < DECIMAL_LIMIT;
            case VARCHAR -> ((TextColumn) column).get(row).length() <= MAX_TEXT_LENGTH;
            case INET -> ((NetColumn) column).shapes()[row] == 32 || ((NetColumn) column).shapes()[row] == Net.V6 + 128;
            case CIDR -> {
                Net net = ((NetColumn) column).get(row);
                yield net.shape() <= Net.V6 + 128 && net.contains(net);
            }
        };
    }
}
