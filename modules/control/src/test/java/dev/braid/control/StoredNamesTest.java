package dev.braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.catalog.Catalog;
import dev.braid.cluster.Site;
import dev.braid.control.catalog.ClusterState;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The catalog is stored under the names of its records' components. At a release, copy target/stored-names.txt over the list. */
class StoredNamesTest {
    private final SortedSet<String> names = new TreeSet<>();

    @Test
    void everyNameThatAReleaseHasStoredIsStillKnown() throws IOException {
        visit(Site.class);
        for (Class<?> cutIntoSections : List.of(ClusterState.class, Catalog.class))
            for (RecordComponent component : cutIntoSections.getRecordComponents())
                if (component.getType() != Catalog.class) visit(component.getGenericType());
        Files.write(Path.of("target/stored-names.txt"), names);
        assertThat(names).containsAll(Files.readAllLines(Path.of("src/test/resources/stored-names.txt")));
    }

    private void visit(Type type) {
        if (type instanceof ParameterizedType generic) for (Type part : generic.getActualTypeArguments()) visit(part);
        if (!(type instanceof Class<?> named)) return;
        String prefix = named.getSimpleName() + ".";
        if (named.isEnum())
            for (Object constant : named.getEnumConstants()) names.add(prefix + ((Enum<?>) constant).name());
        else if (named.isSealed())
            for (Class<?> kind : named.getPermittedSubclasses()) {
                if (names.add(prefix + kind.getSimpleName())) visit(kind);
            }
        else if (named.isRecord())
            for (RecordComponent component : named.getRecordComponents())
                if (names.add(prefix + component.getName())) visit(component.getGenericType());
    }
}
