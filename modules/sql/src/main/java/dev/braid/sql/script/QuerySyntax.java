package dev.braid.sql.script;

import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryOptions.RegionalFeeds;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Reads the options between a query's name and its {@code AS}. */
final class QuerySyntax {
    /** It takes this long to tell a lost site from a late report. */
    private static final long LEAST_SILENCE_MILLIS = 5000;

    private final Tokens in;
    private final Set<String> given = new HashSet<>();
    private RegionalFeeds regionalFeeds = QueryOptions.DEFAULT.regionalFeeds();
    private long leaveOutAfterMillis = QueryOptions.DEFAULT.leaveOutAfterMillis();

    private QuerySyntax(Tokens in) {
        this.in = in;
    }

    static QueryOptions options(Tokens in) {
        var syntax = new QuerySyntax(in);
        if (in.skip("WITH")) in.list(syntax::option);
        return new QueryOptions(syntax.regionalFeeds, syntax.leaveOutAfterMillis);
    }

    private String option() {
        Token key = in.take();
        String name = key.text().toLowerCase(Locale.ROOT);
        if (!given.add(name)) throw key.at().refuse(name + " is given twice");
        in.expect("=");
        switch (name) {
            case "regional_feeds" -> regionalFeeds = regionalFeeds();
            case "leave_out_after" -> {
                leaveOutAfterMillis = StreamSyntax.millis(in);
                if (leaveOutAfterMillis < LEAST_SILENCE_MILLIS) throw key.at().refuse(name + " must be at least '5 s'");
            }
            default ->
                throw key.at()
                        .refuse("unknown option " + key.describe() + "; there are regional_feeds and leave_out_after");
        }
        return name;
    }

    private RegionalFeeds regionalFeeds() {
        String choices = "'standby', 'always' or 'off'";
        Token value = in.take(Token.Kind.STRING, choices);
        for (RegionalFeeds mode : RegionalFeeds.values()) if (mode.name().equalsIgnoreCase(value.text())) return mode;
        throw value.at().refuse("expected " + choices);
    }
}
