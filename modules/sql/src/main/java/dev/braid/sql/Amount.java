package dev.braid.sql;

import dev.braid.frame.Rows;
import dev.braid.frame.TextColumn;

/** What a tenant's quota counts. Rows alone would let a few long texts make the table too large for everyone. */
public record Amount(long rows, long characters) {
    public static final Amount NONE = new Amount(0, 0);

    private static final int CHARACTERS_PER_ROW = 200;

    static Amount roomFor(long rows) {
        return new Amount(rows, CHARACTERS_PER_ROW * rows);
    }

    static Amount of(Rows rows) {
        Amount sum = NONE;
        for (int row = 0; row < rows.size(); row++) sum = sum.plus(of(rows, row));
        return sum;
    }

    static Amount of(Rows rows, int row) {
        long characters = 0;
        for (int column = 0; column < rows.schema().size(); column++)
            if (rows.column(column) instanceof TextColumn texts)
                characters += texts.get(row).length();
        return new Amount(1, characters);
    }

    Amount plus(Amount other) {
        return new Amount(rows + other.rows, characters + other.characters);
    }

    Amount times(int factor) {
        return new Amount(factor * rows, factor * characters);
    }

    Amount atLeast(Amount other) {
        return new Amount(Math.max(rows, other.rows), Math.max(characters, other.characters));
    }

    boolean fitsIn(Amount room) {
        return rows <= room.rows && characters <= room.characters;
    }

    @Override
    public String toString() {
        return rows + " rows with " + characters + " characters of text";
    }
}
