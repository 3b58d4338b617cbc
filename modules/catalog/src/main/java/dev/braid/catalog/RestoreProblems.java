package dev.braid.catalog;

/** What a restore says of the rows that it leaves out, whether a node or the command goes through the tables. */
public final class RestoreProblems {
    private RestoreProblems() {}

    public static String tableLeftOut(String table) {
        return "The rows of " + table + " were left out, since the table was not restored";
    }

    public static String rowsLeftOut(String table, int count) {
        return "The table " + table + " has other rows, which stay, so " + count
                + " of the backup's were left out; insert those that you want";
    }
}
