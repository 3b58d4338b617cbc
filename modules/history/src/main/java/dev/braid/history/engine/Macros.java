package dev.braid.history.engine;

import dev.braid.history.job.Job;
import dev.braid.history.values.JavaFunction;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The functions that translations call besides the engine's own. A database gets only those that its questions need. */
final class Macros {
    private static final Map<String, String> ALL = read("dialect.sql", "MACRO");
    private static final Pattern CALL = Pattern.compile("(\\w+)\\(");

    private Macros() {}

    static void create(Database database, Set<String> called, List<Job.LeftOut> leftOut) throws SQLException {
        var needed = new HashSet<>(called);
        for (String name : List.copyOf(ALL.keySet()).reversed())
            if (needed.contains(name)) CALL.matcher(ALL.get(name)).results().forEach(call -> needed.add(call.group(1)));
        for (var function : JavaFunction.all().entrySet())
            if (needed.contains(function.getKey())) database.addFunction(function.getKey(), function.getValue());
        for (var macro : ALL.entrySet())
            if (needed.contains(macro.getKey())) database.define(macro.getKey(), macro.getValue());
        if (needed.contains("left_out")) LeftOutFunction.create(database, leftOut);
    }

    static void createAll(Database database) throws SQLException {
        var all = new HashSet<>(ALL.keySet());
        all.addAll(JavaFunction.all().keySet());
        create(database, all, List.of());
    }

    /** A script's statements that create objects of some kinds, by their names. */
    static Map<String, String> read(String name, String kinds) {
        var statements = new LinkedHashMap<String, String>();
        try (InputStream script = Objects.requireNonNull(Macros.class.getResourceAsStream(name))) {
            Matcher statement = Pattern.compile("CREATE TEMP (?:" + kinds + ") (\\w+)[^;]*")
                    .matcher(new String(script.readAllBytes(), StandardCharsets.UTF_8));
            while (statement.find()) statements.put(statement.group(1), statement.group());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return statements;
    }
}
