package dev.braid.sql.script;

import dev.braid.operators.plan.Outline;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Outlines statements from their tokens alone, so that it is quick, and works for stored ones that no longer plan. */
public final class Outlines {
    /** What follows one of these is a column or an alias, unless it is called. */
    private static final List<String> BEFORE_COLUMNS = List.of("AS", ".", "SELECT", "WHERE", "BY", "AND", "OR", "ON");

    private final Lexer lexer;
    private SqlToken token;

    private Outlines(String script) {
        lexer = new Lexer(script);
        token = lexer.next();
    }

    public static List<Outline> of(String script) {
        var reader = new Outlines(script);
        var outlines = new ArrayList<Outline>();
        while (reader.token.kind() != SqlToken.Kind.END) {
            if (reader.token.is(";")) reader.take();
            else outlines.add(reader.statement());
        }
        return outlines;
    }

    private Outline statement() {
        boolean alters = token.is("ALTER");
        boolean changes = token.is("INSERT") || token.is("DELETE");
        boolean drops = token.is("DROP");
        while (Stream.of("CREATE", "OR", "REPLACE", "ALTER", "INSERT", "DELETE", "DROP")
                .anyMatch(token::is)) take();
        SqlToken kind = take();
        SqlToken named = take();
        if (drops && named.is("IF") && token.is("EXISTS")) {
            take();
            named = take();
        }
        String name = named.text();
        boolean keyed = false;
        var mentions = new TreeSet<String>();
        boolean selects = kind.is("VIEW") || kind.is("QUERY") || kind.is("FROM");
        for (SqlToken before = kind; !token.is(";") && token.kind() != SqlToken.Kind.END; ) {
            SqlToken word = take();
            if (selects
                    && (word.kind() == SqlToken.Kind.WORD || word.kind() == SqlToken.Kind.QUOTED_NAME)
                    && (token.is("(") || BEFORE_COLUMNS.stream().noneMatch(before::is)))
                mentions.add(word.text().toLowerCase(Locale.ROOT));
            keyed |= kind.is("TABLE") && before.is("PRIMARY") && word.is("KEY");
            before = word;
        }
        if (changes) return new Outline(Outline.Kind.CHANGE, name, mentions);
        if (drops) return new Outline(Outline.Kind.DROP, name, Set.of());
        if (keyed) return new Outline(Outline.Kind.TABLE, name, Set.of());
        if (kind.is("STREAM"))
            return new Outline(Outline.Kind.STREAM, name, alters ? Set.of(name.toLowerCase(Locale.ROOT)) : Set.of());
        return new Outline(kind.is("QUERY") ? Outline.Kind.QUERY : Outline.Kind.OTHER, name, mentions);
    }

    private SqlToken take() {
        SqlToken taken = token;
        token = lexer.next();
        return taken;
    }
}
