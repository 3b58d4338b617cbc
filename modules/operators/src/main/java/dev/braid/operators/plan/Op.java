package dev.braid.operators.plan;

/**
 * The built-in functions. A null argument gives null unless said otherwise. Mixed numeric arguments need no casts, nor
 * do mixed INET and CIDR; the result is brought to the call's type. A timestamp counts as its epoch milliseconds.
 */
public enum Op {
    /** Any number of arguments, in three-valued logic. */
    AND,
    OR,
    NOT,
    IS_NULL,
    IS_TRUE,

    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    /** Equality in which null equals null. */
    NOT_DISTINCT,
    /** A value, then one or more candidates. */
    IN,

    /** Pairs of a condition and a value, then the value for when none holds. */
    CASE,
    COALESCE,
    /** Skips nulls. */
    GREATEST,
    /** Skips nulls. */
    LEAST,
    /** To the call's type. Dropped digits round half away from zero. */
    CAST,

    ADD,
    SUBTRACT,
    MULTIPLY,
    /** Truncates if the type is BIGINT, and rounds half away from zero if it is DECIMAL. */
    DIVIDE,
    /** Has the dividend's sign. */
    MOD,
    NEGATE,
    ABS,
    SIGN,
    FLOOR,
    CEIL,
    /** A value, and optionally the digits to keep. */
    ROUND,
    TRUNCATE,
    /** The middle of the number's bucket. There are 64 between two powers of two, so it is off by at most 1/128. */
    COARSEN,
    BIT_AND,
    BIT_OR,
    BIT_XOR,

    SQRT,
    CBRT,
    EXP,
    LN,
    LOG2,
    LOG10,
    POWER,
    SIN,
    COS,
    TAN,
    ASIN,
    ACOS,
    ATAN,
    ATAN2,

    /** Any number of texts. */
    CONCAT,
    /** In code points, as all positions in text are. */
    CHAR_LENGTH,
    UPPER,
    LOWER,
    /** Text, a start counted from 1, and optionally a length. */
    SUBSTRING,
    /** What to find, then where; 0 if it isn't there. */
    POSITION,
    REPLACE,
    /** Text, then the characters to remove. */
    TRIM,
    TRIM_LEADING,
    TRIM_TRAILING,
    /** Text, a separator, and a part counted from 1, or from -1 at the end; empty if there is no such part. */
    SPLIT_PART,
    STARTS_WITH,
    ENDS_WITH,
    /** Text, a pattern, and optionally an escape character. */
    LIKE,
    /** Text, and a pattern in RE2's syntax that may match anywhere. A bad pattern gives null. */
    REGEXP_MATCHES,
    /** Text, a pattern, and optionally a group's number; empty if nothing matches. */
    REGEXP_EXTRACT,
    /** Text, a pattern, a replacement with {@code \1} for a group, and optionally 'g' for every match and not the first. */
    REGEXP_REPLACE,

    /** A time and a number of months that divides a year: the milliseconds since such a period began, in UTC. */
    MILLIS_INTO_MONTHS,

    /** An address or prefix, then the most bits to keep of IPv4 and of IPv6. */
    PREFIX,
    /** Whether the first prefix equals or contains the second. */
    CONTAINS,
    /** 4 or 6. */
    FAMILY,
    PREFIX_LENGTH,

    /** The start of the window being run. No arguments. */
    WINDOW_START
}
