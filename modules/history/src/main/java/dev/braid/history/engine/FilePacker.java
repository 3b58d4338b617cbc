package dev.braid.history.engine;

import static dev.braid.history.engine.Database.text;

import dev.braid.history.job.Answer;
import dev.braid.history.job.Job;
import dev.braid.history.sums.BlockSums;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HashSet;

/** Writes Parquet. */
final class FilePacker {
    /** A question about one key decodes a whole group of each file, and reads the description of all. */
    private static final int GROUP_ROWS = 65_536;

    private FilePacker() {}

    static Answer pack(Database database, Job.Pack job) throws SQLException, IOException {
        database.execute("SET temp_directory = " + text(job.target() + ".spill") + "; SET max_temp_directory_size = "
                + text(job.spillBytes() + "B"));
        String rows = Scans.union(Scans.of(job.kind(), job.files(), job.span()).stream()
                .map(Scans.Scan::sql)
                .toList());
        var present = new HashSet<String>();
        // Its deltas are smaller and quicker, but it splits doubles into streams of bytes, which fewer engines read.
        String version = "V2";
        try (PreparedStatement statement = database.prepare(rows)) {
            ResultSetMetaData columns = statement.getMetaData();
            for (int i = 1; i <= columns.getColumnCount(); i++) {
                present.add(columns.getColumnName(i));
                if (columns.getColumnType(i) == Types.DOUBLE) version = "V1";
            }
        }
        var order = new ArrayList<String>();
        for (String key : job.keys()) if (present.contains(key)) order.add(Database.name(key));
        order.add(Scans.TIME + ", window_row");
        // Raw rows come here only to be cut, and are in their order already.
        boolean isRaw = job.kind() == Job.Kind.RAW_ROWS;
        database.execute("COPY (SELECT * FROM (" + rows + ")" + (isRaw ? "" : " ORDER BY " + String.join(", ", order))
                + ") TO " + text(job.target()) + " (FORMAT parquet, COMPRESSION " + (isRaw ? "zstd" : "snappy")
                + ", PARQUET_VERSION "
                + version + ", ROW_GROUP_SIZE " + GROUP_ROWS
                + (isRaw ? "" : footerOption(database, job)) + ")");
        Path target = Path.of(job.target()).toRealPath();
        BlockSums.addTo(target, JobFiles.running().written(target));
        return Answer.NONE;
    }

    /** The marks of the windows that have no rows would otherwise be lost. */
    private static String footerOption(Database database, Job.Pack job) throws SQLException, IOException {
        var entries = new ArrayList<String>();
        String partial = PartialWindows.in(database, job.files(), job.span()).runs();
        String leftOut = LeftOutWindows.text(LeftOutWindows.in(database, job.files(), job.span()));
        if (!partial.isEmpty()) entries.add(PartialWindows.KEY + ": " + text(partial));
        if (!leftOut.isEmpty()) entries.add(LeftOutWindows.KEY + ": " + text(leftOut));
        return entries.isEmpty() ? "" : ", KV_METADATA {" + String.join(", ", entries) + "}";
    }
}
