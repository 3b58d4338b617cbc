package dev.braid.sql.script;

import dev.braid.operators.plan.QueryOptions;
import dev.braid.operators.plan.QueryOptions.RegionalFeeds;
import dev.braid.wire.Windows;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the options between a query's name and its {@code AS}. */
final class QuerySyntax {
    /** It takes this long to tell a lost site from a late report. */
    private static final long LEAST_SILENCE_MILLIS = 2000;

    private final SqlTokens in;
    private final Set<String> given = new HashSet<>();
    private RegionalFeeds regionalFeeds = QueryOptions.DEFAULT.regionalFeeds();
    private long leaveOutAfterMillis = QueryOptions.DEFAULT.leaveOutAfterMillis();
    private long latenessWindows = QueryOptions.DEFAULT.latenessWindows();
    private long retentionWindows = QueryOptions.DEFAULT.retentionWindows();
    private @Nullable String tenantColumn;
    private RankingMode ranking = RankingMode.AUTO;

    private QuerySyntax(SqlTokens in) {
        this.in = in;
    }

    static Statement.Query query(SqlTokens in, Supplier<Statement.Select> select) {
        var syntax = new QuerySyntax(in);
        if (in.skip("WITH")) in.list(syntax::option);
        var options = new QueryOptions(
                syntax.regionalFeeds,
                syntax.leaveOutAfterMillis,
                syntax.latenessWindows,
                syntax.retentionWindows,
                syntax.tenantColumn);
        return new Statement.Query(options, syntax.ranking, select.get());
    }

    private String option() {
        SqlToken key = in.take();
        String name = key.text().toLowerCase(Locale.ROOT);
        if (!given.add(name)) throw key.at().refuse(name + " is given twice");
        in.expect("=");
        switch (name) {
            case "regional_feeds" -> regionalFeeds = oneOf(in, RegionalFeeds.values(), "'standby', 'always' or 'off'");
            case "rank_first" -> ranking = oneOf(in, RankingMode.values(), "'auto', 'always' or 'off'");
            case "tenant_column" -> tenantColumn = columnName(in);
            case "leave_out_after" -> {
                leaveOutAfterMillis = StreamSyntax.millis(in);
                if (leaveOutAfterMillis < LEAST_SILENCE_MILLIS) throw key.at().refuse(name + " must be at least '2 s'");
            }
            case "allowed_lateness" -> {
                long millis = StreamSyntax.millis(in);
                if (millis % Windows.LENGTH_MILLIS != 0) throw key.at().refuse(name + " must be whole seconds");
                latenessWindows = millis / Windows.LENGTH_MILLIS;
            }
            case "retention" ->
                retentionWindows = Math.ceilDiv(StreamSyntax.retentionMillis(in), Windows.LENGTH_MILLIS);
            default ->
                throw key.at()
                        .refuse(
                                "unknown option " + key.describe()
                                        + "; there are allowed_lateness, regional_feeds, leave_out_after, rank_first, retention and tenant_column");
        }
        return name;
    }

    static String columnName(SqlTokens in) {
        return in.take(SqlToken.Kind.STRING, "a column's name in single quotes").text();
    }

    static <E extends Enum<E>> E oneOf(SqlTokens in, E[] modes, String choices) {
        SqlToken value = in.take(SqlToken.Kind.STRING, choices);
        for (E mode : modes) if (mode.name().equalsIgnoreCase(value.text())) return mode;
        throw value.at().refuse("expected " + choices);
    }
}
