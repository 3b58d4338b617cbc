package dev.braid.frame;

/** A column's type. The scale is the number of digits after a decimal's point, and 0 for other kinds. */
public record Type(Kind kind, int scale) {
    public static final Type BOOLEAN = new Type(Kind.BOOLEAN, 0);
    public static final Type BIGINT = new Type(Kind.BIGINT, 0);
    public static final Type DOUBLE = new Type(Kind.DOUBLE, 0);
    public static final Type TIMESTAMP = new Type(Kind.TIMESTAMP, 0);
    public static final Type VARCHAR = new Type(Kind.VARCHAR, 0);
    public static final Type INET = new Type(Kind.INET, 0);
    public static final Type CIDR = new Type(Kind.CIDR, 0);

    /** Stored by ordinal: add at the end. */
    public enum Kind {
        BOOLEAN,
        BIGINT,
        DOUBLE,
        DECIMAL,
        TIMESTAMP,
        VARCHAR,
        INET,
        CIDR
    }

    public static Type decimal(int scale) {
        return new Type(Kind.DECIMAL, scale);
    }

    /** The one that prints so. */
    public static Type parse(String text) {
        return text.startsWith("DECIMAL")
                ? decimal(Integer.parseInt(text.replaceAll(".*, |\\)", "")))
                : new Type(Kind.valueOf(text), 0);
    }

    @Override
    public String toString() {
        return kind == Kind.DECIMAL ? "DECIMAL(18, " + scale + ")" : kind.name();
    }
}
