package dev.braid.sql.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Reads the statements of a script, leaving each {@code SELECT} as text. */
public final class Script {
    private static final int MAX_CHARS = 1 << 20;
    private static final int MAX_STATEMENTS = 200;

    /** Calcite's parser and validator recurse, and their time grows quickly with depth. */
    private static final int MAX_NESTING = 32;

    private static final int MAX_SELECT_TOKENS = 5_000;
    private static final int MAX_TABLE_TOKENS = 100_000;

    private final String script;
    private final List<SqlToken> all;
    private final SqlTokens in;

    private Script(String script, List<SqlToken> tokens) {
        this.script = script;
        all = tokens;
        in = new SqlTokens(tokens);
    }

    public static List<Statement> parse(String script) {
        if (script.length() > MAX_CHARS)
            throw new Position(1, 1).refuse("a script may have at most " + MAX_CHARS + " characters");
        var lexer = new Lexer(script);
        var statements = new ArrayList<Statement>();
        var tokens = new ArrayList<SqlToken>();
        int planned = 0;
        while (true) {
            SqlToken token = lexer.next();
            if (!token.is(";") && token.kind() != SqlToken.Kind.END) {
                // The script's length bounds an INSERT, which Calcite never sees.
                if (tokens.size() == MAX_TABLE_TOKENS && !tokens.getFirst().is("INSERT"))
                    throw token.at().refuse("this statement is too long");
                tokens.add(token);
                continue;
            }
            if (!tokens.isEmpty()) {
                tokens.add(new SqlToken(SqlToken.Kind.END, "", token.start(), token.start(), token.at()));
                statements.add(new Script(script, tokens).statement());
                if (needsPlanning(statements.getLast()))
                    checkCount(++planned, tokens.getFirst().at());
                tokens = new ArrayList<>();
            }
            if (token.kind() == SqlToken.Kind.END) return statements;
        }
    }

    public static void checkCount(int planned, Position at) {
        if (planned > MAX_STATEMENTS)
            throw at.refuse("a script may have at most " + MAX_STATEMENTS
                    + " statements, besides INSERTs, and DELETEs of one key");
    }

    /** The script's length bounds the others. */
    private static boolean needsPlanning(Statement statement) {
        return statement.body() instanceof Statement.Delete delete
                ? delete.equalities().isEmpty()
                : !(statement.body() instanceof Statement.Insert);
    }

    private Statement statement() {
        if (in.peek().is("SELECT") || in.peek().is("WITH"))
            throw in.peek().at().refuse("a query needs a name: write CREATE QUERY name AS before it");
        if (in.skip("ALTER")) return alteration();
        if (in.skip("INSERT")) return insertion();
        if (in.skip("DELETE")) return deletion();
        if (in.skip("DROP")) return drop();
        if (in.peek().is("UPDATE"))
            throw in.peek().at().refuse("there is no UPDATE; INSERT replaces the row with its key");
        in.expect("CREATE");
        boolean replace = in.skip("OR");
        if (replace) in.expect("REPLACE");
        if (Stream.of("STREAM", "QUERY", "VIEW", "TABLE", "FUNCTION").noneMatch(in.peek()::is))
            throw in.expected("STREAM, QUERY, VIEW, TABLE or FUNCTION");
        SqlToken kind = in.take();
        SqlToken name = in.name("a name");
        // Names of streams and queries appear in URLs, file names and metrics.
        if (!name.text().matches("[A-Za-z_][A-Za-z0-9_]{0,62}"))
            throw name.at().refuse("a name is up to 63 letters, digits and underscores, and starts with no digit");
        Statement.Body body = switch (kind.text().toUpperCase(Locale.ROOT)) {
            case "STREAM" -> new Statement.Stream(StreamSyntax.stream(name.text(), in));
            case "QUERY" -> QuerySyntax.query(in, () -> select(MAX_SELECT_TOKENS));
            case "VIEW" -> new Statement.View(select(MAX_SELECT_TOKENS));
            case "TABLE" -> TableSyntax.table(in, () -> select(MAX_TABLE_TOKENS));
            default -> function();
        };
        return new Statement(name.text(), name.at(), textFrom(all.getFirst()), replace, body);
    }

    private Statement insertion() {
        in.expect("INTO");
        SqlToken name = in.name("a table's name");
        return new Statement(name.text(), name.at(), textFrom(all.getFirst()), false, TableSyntax.insert(in));
    }

    /** Its rows are those of the same text as a SELECT, which begins so that the places of mistakes stay right. */
    private Statement deletion() {
        SqlToken from = in.peek();
        in.expect("FROM");
        SqlToken name = in.name("a table's name");
        checkSize(new SqlTokens(all), MAX_SELECT_TOKENS);
        String select = "SELECT*";
        var at = new Position(from.at().line(), Math.max(1, from.at().column() - select.length()));
        var equalities = TableSyntax.equalities(name.text(), new SqlTokens(all.subList(3, all.size())));
        var rows = TableSyntax.hasCondition(in) ? new Statement.Select(select + textFrom(from), at) : null;
        return new Statement(
                name.text(), name.at(), textFrom(all.getFirst()), false, new Statement.Delete(rows, equalities));
    }

    private Statement drop() {
        if (in.peek().is("QUERY"))
            throw in.peek().at().refuse("drop a query with `braid query drop`, or DELETE /v1/queries/NAME");
        if (Stream.of("STREAM", "VIEW", "TABLE", "FUNCTION").noneMatch(in.peek()::is))
            throw in.expected("STREAM, VIEW, TABLE or FUNCTION");
        String kind = in.take().text().toUpperCase(Locale.ROOT);
        boolean ifExists = in.peekSecond().is("EXISTS") && in.skip("IF") && in.skip("EXISTS");
        SqlToken name = in.name("a name");
        in.expectEnd();
        return new Statement(
                name.text(), name.at(), textFrom(all.getFirst()), false, new Statement.Drop(kind, ifExists));
    }

    private Statement alteration() {
        in.expect("STREAM");
        SqlToken name = in.name("a stream's name");
        Statement.Alteration body;
        if (in.skip("SET")) body = StreamSyntax.options(in);
        else if (in.skip("ADD")) {
            in.skip("COLUMN");
            body = new Statement.AddedColumn(StreamSyntax.addedColumn(in));
        } else throw in.expected("ADD COLUMN or SET");
        return new Statement(name.text(), name.at(), textFrom(all.getFirst()), false, body);
    }

    private Statement.Select select(int maxTokens) {
        in.expect("AS");
        SqlToken first = in.peek();
        if (first.kind() == SqlToken.Kind.END) throw in.expected("a SELECT");
        checkSize(in, maxTokens);
        return new Statement.Select(textFrom(first), first.at());
    }

    /** Takes the rest of the tokens. */
    private void checkSize(SqlTokens rest, int maxTokens) {
        if (all.size() > maxTokens)
            throw rest.peek().at().refuse("this has over " + maxTokens + " words and signs; divide it into views");
        int depth = 0;
        for (SqlToken token = rest.take(); token.kind() != SqlToken.Kind.END; token = rest.take()) {
            if (token.is("CREATE")) throw token.at().refuse("a semicolon is missing before CREATE");
            if (token.is(")")) depth--;
            if (token.is("(") && ++depth > MAX_NESTING)
                throw token.at().refuse("parentheses may nest at most " + MAX_NESTING + " deep");
        }
    }

    private Statement.Function function() {
        in.expect("AS");
        SqlToken target = in.take(SqlToken.Kind.STRING, "'package.Class.method'");
        int dot = target.text().lastIndexOf('.');
        if (dot <= 0) throw target.at().refuse("name a static Java method, as in 'com.example.Grades.grade'");
        if (in.skip("LANGUAGE")) in.expect("JAVA");
        in.expectEnd();
        return new Statement.Function(
                target.text().substring(0, dot), target.text().substring(dot + 1));
    }

    private String textFrom(SqlToken first) {
        return script.substring(first.start(), all.get(all.size() - 2).end());
    }
}
