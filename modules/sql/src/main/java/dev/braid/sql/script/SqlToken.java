package dev.braid.sql.script;

/** A word, quoted name, string or sign, which lies from {@code start} up to {@code end} in its script. */
record SqlToken(Kind kind, String text, int start, int end, Position at) {
    enum Kind {
        WORD,
        QUOTED_NAME,
        STRING,
        SIGN,
        END
    }

    boolean is(String wordOrSign) {
        return (kind == Kind.WORD || kind == Kind.SIGN) && text.equalsIgnoreCase(wordOrSign);
    }

    String describe() {
        return kind == Kind.END ? "the end of the statement" : "\"" + text + "\"";
    }
}
