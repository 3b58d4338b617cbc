package dev.braid.frame;

/** Rows of one schema, held as columns of equal size. */
public final class Rows {
    private final Schema schema;
    private final Column[] columns;
    private final InputOrder order = new InputOrder();

    public Rows(Schema schema) {
        this(
                schema,
                schema.fields().stream().map(field -> Column.of(field.type())).toArray(Column[]::new));
    }

    public Rows(Schema schema, Column[] columns) {
        this.schema = schema;
        this.columns = columns;
    }

    public Schema schema() {
        return schema;
    }

    public int size() {
        return columns[0].size();
    }

    public Column column(int index) {
        return columns[index];
    }

    public LongColumn longs(int index) {
        return (LongColumn) columns[index];
    }

    public TextColumn texts(int index) {
        return (TextColumn) columns[index];
    }

    public NetColumn nets(int index) {
        return (NetColumn) columns[index];
    }

    public InputOrder order() {
        return order;
    }

    public void addFrom(Rows source, int row) {
        order.copy(source.order, row, size());
        for (int i = 0; i < columns.length; i++) columns[i].addFrom(source.columns[i], row);
    }

    /** Leaves only these rows, which are in ascending order. */
    public void keep(int[] rows) {
        for (Column column : columns) {
            for (int to = 0; to < rows.length; to++) {
                column.nulls[to] = column.nulls[rows[to]];
                column.copy(column, rows[to], to);
            }
            column.truncate(rows.length);
        }
        for (int to = 0; to < rows.length; to++) order.copy(order, rows[to], to);
        order.truncate(rows.length);
    }

    public void truncate(int rows) {
        for (Column column : columns) column.truncate(rows);
        order.truncate(rows);
    }
}
