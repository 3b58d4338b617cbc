package dev.braid.operators.plan;

/** Why a script was refused, and where in it. Lines and columns count from 1. */
public final class SqlException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int line;
    private final int column;
    private final String reason;
    private final boolean asksForEarlierRows;

    public SqlException(int line, int column, String reason) {
        this(line, column, reason, false);
    }

    private SqlException(int line, int column, String reason, boolean asksForEarlierRows) {
        super("line " + line + ", column " + column + ": " + reason);
        this.line = line;
        this.column = column;
        this.reason = reason;
        this.asksForEarlierRows = asksForEarlierRows;
    }

    /** The same, for a condition on rows from before those that the query reads. Earlier releases ran such queries. */
    public SqlException askingForEarlierRows() {
        return new SqlException(line, column, reason, true);
    }

    public boolean asksForEarlierRows() {
        return asksForEarlierRows;
    }

    public SqlException withReason(String fuller) {
        var changed = new SqlException(line, column, fuller, asksForEarlierRows);
        changed.initCause(this);
        return changed;
    }

    public int line() {
        return line;
    }

    public int column() {
        return column;
    }
}
