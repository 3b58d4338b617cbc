package dev.braid.history.postgres;

import dev.braid.history.job.Unanswered;
import dev.braid.history.job.Unanswered.Cause;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings that clients expect of a PostgreSQL server. Each takes only values that are obeyed, or on which no answer depends.
 *
 * @param changed those that a client has given a value, by their proper names
 */
record Settings(Map<String, String> changed) {
    static final Settings DEFAULTS = new Settings(Map.of());

    private static final String ON = "on|true|yes|1", OFF = "off|false|no|0", ANY = ".*";
    private static final Pattern DURATION = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9})?) ?(ms|s|min|h|d|)");
    private static final int MOST_CHARACTERS = 200;

    /** @param accepted a pattern, in which case doesn't count */
    record Setting(String name, String initial, String accepted) {}

    /** Sent at login. Their patterns are just spellings of the one value. */
    static final List<Setting> REPORTED = List.of(
            new Setting("server_version", "14.0", "14.0"),
            new Setting("server_encoding", "UTF8", "UTF8"),
            new Setting("client_encoding", "UTF8", "UTF-?8|UNICODE"),
            new Setting("DateStyle", "ISO, MDY", "ISO( ?, ?(MDY|DMY|YMD))?"),
            new Setting("IntervalStyle", "postgres", "postgres"),
            new Setting("TimeZone", "UTC", "(Etc/)?(UTC|GMT)"),
            new Setting("integer_datetimes", "on", ON),
            new Setting("standard_conforming_strings", "on", ON));

    private static final List<Setting> OTHERS = List.of(
            new Setting("default_transaction_read_only", "off", ON + "|" + OFF),
            new Setting("statement_timeout", "0", DURATION.pattern()),
            new Setting("server_version_num", "140000", "140000"),
            new Setting("max_identifier_length", "63", "63"),
            new Setting("in_hot_standby", "off", OFF),
            new Setting("search_path", "public", "(.*[ ,])?public([ ,].*)?"),
            new Setting("transaction_isolation", "read committed", "read (un)?committed"),
            new Setting("default_transaction_isolation", "read committed", "read (un)?committed"),
            new Setting("extra_float_digits", "1", "[123]"),
            new Setting("application_name", "", ANY),
            new Setting("client_min_messages", "notice", ANY),
            new Setting("jit", "off", ANY),
            // Nothing is ever locked.
            new Setting("lock_timeout", "0", ANY),
            new Setting("idle_in_transaction_session_timeout", "0", ANY));

    static boolean isOn(String value) {
        if (!value.matches("(?i)" + ON + "|" + OFF)) throw new Unanswered(Cause.BAD_SQL, value + " is not on or off");
        return value.matches("(?i)" + ON);
    }

    String get(String name) {
        Setting setting = named(name);
        return changed.getOrDefault(setting.name, setting.initial);
    }

    Settings with(String name, String written) {
        Setting setting = named(name);
        String value = unquoted(written);
        if (value.length() > MOST_CHARACTERS || !value.matches("(?is)" + setting.accepted))
            throw new Unanswered(
                    Cause.UNSUPPORTED,
                    setting.name + " can't be set to " + value + "; it is " + get(name)
                            + (setting.name.equals("TimeZone") ? ", so write AT TIME ZONE" : ""));
        if (REPORTED.contains(setting)) return this;
        var more = new HashMap<>(changed);
        more.put(setting.name, value);
        return new Settings(more);
    }

    boolean beginsReadOnly() {
        return isOn(get("default_transaction_read_only"));
    }

    /** Null for none. */
    @Nullable
    Long timeoutMillis() {
        Matcher parts = DURATION.matcher(get("statement_timeout").toLowerCase(Locale.ROOT));
        double count = parts.matches() ? Double.parseDouble(parts.group(1)) : 0;
        if (count == 0) return null;
        int unit = switch (parts.group(2)) {
            case "s" -> 1000;
            case "min" -> 60_000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> 1;
        };
        return (long) Math.ceil(count * unit);
    }

    static String unquoted(String word) {
        return word.replace("'", "").replace("\"", "");
    }

    private static Setting named(String name) {
        String bare = unquoted(name);
        for (List<Setting> known : List.of(REPORTED, OTHERS))
            for (Setting setting : known) if (setting.name.equalsIgnoreCase(bare)) return setting;
        throw new Unanswered(Cause.UNSUPPORTED, "there is no setting " + bare);
    }
}
