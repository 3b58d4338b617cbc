package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The settings that clients expect of a PostgreSQL server. None can be changed. */
final class Settings {
    /** Sent at login. */
    static final Map<String, String> REPORTED = Map.of(
            "server_version", "14.0",
            "server_encoding", "UTF8",
            "client_encoding", "UTF8",
            "DateStyle", "ISO, MDY",
            "IntervalStyle", "postgres",
            "TimeZone", "UTC",
            "integer_datetimes", "on",
            "standard_conforming_strings", "on");

    private static final Map<String, String> OTHERS = Map.of(
            "server_version_num", "140000",
            "search_path", "public",
            "max_identifier_length", "63",
            "transaction_isolation", "read committed",
            "transaction isolation level", "read committed",
            "time zone", "UTC");

    /** Drivers set these unasked, and no answer depends on them. */
    private static final Set<String> IGNORED = Set.of(
            "application_name",
            "extra_float_digits",
            "client_min_messages",
            "datestyle",
            "search_path",
            "statement_timeout",
            "characteristics",
            "transaction");

    private static final Set<String> PRESENT_VALUES = Set.of("utc", "etc/utc", "gmt", "utf8", "utf-8", "default");

    private Settings() {}

    static String get(String name) {
        String bare = unquoted(name);
        for (Map<String, String> known : List.of(REPORTED, OTHERS))
            for (var setting : known.entrySet()) if (setting.getKey().equalsIgnoreCase(bare)) return setting.getValue();
        throw new Unanswered(Cause.UNSUPPORTED, "there is no setting " + bare);
    }

    /** Refuses a SET whose sender would expect other answers from then on. */
    static void checkSet(List<String> words) {
        String name = words.stream()
                .skip(1)
                .filter(word -> !word.equals("session") && !word.equals("local"))
                .findFirst()
                .orElse("");
        if (!IGNORED.contains(name) && !PRESENT_VALUES.contains(unquoted(words.getLast())))
            throw new Unanswered(
                    Cause.UNSUPPORTED, "settings can't be changed; for another time zone write AT TIME ZONE");
    }

    private static String unquoted(String word) {
        return word.replace("'", "").replace("\"", "");
    }
}
