package dev.braid.lab.data;

import dev.braid.frame.Batch;
import dev.braid.frame.Field;
import dev.braid.frame.Net;
import dev.braid.frame.Rows;
import dev.braid.frame.Schema;
import dev.braid.frame.Type;
import dev.braid.lab.plan.Clock;
import dev.braid.lab.plan.PlannedSource;
import dev.braid.lab.plan.Scenario;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes batches as request bodies. It reuses its buffers, so each thread has its own. */
public final class BatchEncoder {
    private static final int MOST_ROW_BYTES = 192;
    private static final Schema MEASUREMENT = Schema.of(
            new Field("ts", Type.TIMESTAMP, false),
            new Field("target", Type.INET, false),
            new Field("rtt_us", Type.BIGINT, true));
    private static final byte[] TS = ascii("{\"ts\":");
    private static final byte[] TARGET = ascii(",\"target\":\"");
    private static final byte[] RTT = ascii("\",\"rtt_us\":");
    private static final byte[] NULL = ascii("null");
    private static final byte[] PREFIX = ascii(",\"prefix\":\"");
    private static final byte[] WITHDRAWAL = ascii("\",\"kind\":\"withdraw\",\"origin_as\":null,\"as_path\":null");
    private static final byte[] ANNOUNCEMENT = ascii("\",\"kind\":\"announce\",\"origin_as\":");
    private static final byte[] PATH = ascii(",\"as_path\":\"64500 64501 ");

    private final RowMaker maker;
    private final long startMillis;
    private final int binaryPct;
    private final MadeRows made = new MadeRows();
    private final Rows columns = new Rows(MEASUREMENT);
    private byte[] out = new byte[0];
    private int size;

    public BatchEncoder(Scenario scenario, Clock clock, RowMaker maker) {
        this.maker = maker;
        startMillis = clock.startMillis();
        binaryPct = scenario.probes().binary() ? 100 : scenario.probes().binaryPct();
    }

    public String contentType(PlannedSource source) {
        return isBinary(source) ? "application/vnd.braid.batch" : "application/json";
    }

    public byte[] encode(PlannedSource source, int batch, boolean last) {
        maker.make(source, batch, made);
        long from = startMillis + source.from(batch);
        long until = startMillis + source.until(batch);
        return isBinary(source) ? binary(source, from, until, last) : json(source, from, until, last);
    }

    private boolean isBinary(PlannedSource source) {
        return source.index() % 100 < binaryPct && !source.feed();
    }

    private byte[] binary(PlannedSource source, long from, long until, boolean last) {
        columns.truncate(0);
        for (int row = 0; row < made.size; row++) {
            long address = made.addresses[row];
            columns.longs(0).add(made.times[row]);
            if (MadeRows.isV4(address)) columns.nets(1).add(address << 32, 0, 32);
            else columns.nets(1).add(address, made.details[row], Net.V6 + 128);
            if (made.values[row] == MadeRows.NULL) columns.column(2).addNull();
            else columns.longs(2).add(made.values[row]);
        }
        return Batch.of(source.name(), from, until, last, columns).bytes();
    }

    private byte[] json(PlannedSource source, long from, long until, boolean last) {
        byte[] head = ascii("{\"source\":\"" + source.name() + "\",\"from\":" + from + ",\"until\":" + until
                + (last ? ",\"last\":true" : "") + ",\"rows\":[");
        int most = head.length + MOST_ROW_BYTES * (made.size + 1);
        if (out.length < most) out = new byte[most];
        size = 0;
        put(head);
        for (int row = 0; row < made.size; row++) {
            if (row > 0) put(',');
            put(TS);
            decimal(made.times[row]);
            if (source.feed()) change(row);
            else measurement(row);
            put('}');
        }
        put(']');
        put('}');
        return Arrays.copyOf(out, size);
    }

    private void measurement(int row) {
        put(TARGET);
        address(made.addresses[row]);
        if (!MadeRows.isV4(made.addresses[row])) hexadecimal(made.details[row]);
        put(RTT);
        if (made.values[row] == MadeRows.NULL) put(NULL);
        else decimal(made.values[row]);
    }

    private void change(int row) {
        put(PREFIX);
        address(made.addresses[row]);
        put('/');
        decimal(made.details[row]);
        if (made.values[row] == MadeRows.NULL) {
            put(WITHDRAWAL);
            return;
        }
        put(ANNOUNCEMENT);
        decimal(made.values[row]);
        put(PATH);
        decimal(made.values[row]);
        put('"');
    }

    /** IPv6 keeps its zero groups, so that Braid must find the canonical form itself. */
    private void address(long address) {
        if (MadeRows.isV4(address)) {
            for (int shift = 24; shift >= 0; shift -= 8) {
                decimal((address >> shift) & 0xff);
                if (shift > 0) put('.');
            }
            return;
        }
        for (int shift = 48; shift >= 0; shift -= 16) {
            hexadecimal((int) ((address >> shift) & 0xffff));
            put(':');
        }
        put(':');
    }

    private void decimal(long value) {
        if (value < 0) put('-');
        long rest = Math.abs(value);
        int digits = 1;
        for (long bound = 10; rest >= bound; bound *= 10) digits++;
        for (int i = size + digits - 1; i >= size; i--, rest /= 10) out[i] = (byte) ('0' + rest % 10);
        size += digits;
    }

    private void hexadecimal(int group) {
        for (int shift = 12; shift >= 0; shift -= 4)
            if (shift == 0 || group >> shift != 0) put(Character.forDigit((group >> shift) & 15, 16));
    }

    private void put(char character) {
        out[size++] = (byte) character;
    }

    private void put(byte[] bytes) {
        System.arraycopy(bytes, 0, out, size, bytes.length);
        size += bytes.length;
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
