package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cluster.Site;
import dev.braid.cluster.Topology;
import dev.braid.control.catalog.ClusterState;
import dev.braid.operators.plan.Program;
import dev.braid.testing.Golden;
import dev.braid.wire.Formats;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A sample of each message would miss the ones that nobody thought to add, so this reads every writer in the compiled code. */
class GoldenLayoutsTest {
    private static Layouts layouts;

    @BeforeAll
    static void readClasses() throws IOException {
        layouts = new Layouts(Installation.ROOT.resolve("modules"));
    }

    @Test
    void messagesHaveTheLayoutsOfThisProtocol() throws IOException {
        assertThat(layouts.sent()).anyMatch(line -> line.endsWith("ControlChannel.start"));
        Golden.check("messages", "PROTOCOL", Formats.PROTOCOL, layouts.sent());
    }

    @Test
    void filesHaveTheLayoutsOfThisStorage() throws IOException {
        var lines = new ArrayList<>(layouts.stored());
        assertThat(lines).anyMatch(line -> line.contains("AtomicFile."));
        var names = new TreeSet<String>();
        addNames(ClusterState.class, names);
        addNames(Program.class, names);
        lines.addAll(names);
        Golden.check("files", "STORAGE", Formats.STORAGE, lines);
    }

    /** The catalog and plans are stored under the names of their records' components. */
    private static void addNames(Type type, Set<String> names) {
        if (type instanceof ParameterizedType generic)
            for (Type part : generic.getActualTypeArguments()) addNames(part, names);
        if (!(type instanceof Class<?> named) || !named.getName().startsWith("dev.braid.")) return;
        var parts = new ArrayList<String>();
        var held = new ArrayList<Type>();
        if (named.isEnum()) for (Object constant : named.getEnumConstants()) parts.add(((Enum<?>) constant).name());
        else if (named.isSealed()) held.addAll(List.of(named.getPermittedSubclasses()));
        else if (named.isRecord())
            for (RecordComponent component : named.getRecordComponents()) {
                parts.add(component.getGenericType().getTypeName().replaceAll("\\w+[.$]", "") + " "
                        + component.getName());
                held.add(component.getGenericType());
            }
        else if (named == Topology.class) held.add(Site.class);
        if (names.add(named.getSimpleName() + parts)) for (Type each : held) addNames(each, names);
    }
}
