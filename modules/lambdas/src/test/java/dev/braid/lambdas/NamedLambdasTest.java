package dev.braid.lambdas;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedLambdasTest {
    @Test
    void everyKindOfLambdaBehavesAsBefore() throws Exception {
        Map<String, byte[]> files = NamedLambdas.rewrite(nestOf(Lambdas.class));
        var loader = new ClassLoader(null) {
            @Override
            protected Class<?> findClass(String name) {
                byte[] bytes = files.get(name.replace('.', '/') + ".class");
                return defineClass(name, bytes, 0, bytes.length);
            }
        };
        var rewritten = (Supplier<?>)
                loader.loadClass(Lambdas.class.getName()).getConstructor().newInstance();
        assertThat(rewritten.get()).isEqualTo(new Lambdas().get());
        assertThat(files.keySet()).filteredOn(name -> name.contains("$Lambda$")).hasSize(10);
    }

    @Test
    void aSecondRunChangesNothingAndADeletedClassLeavesNoLambdas(@TempDir Path directory) throws IOException {
        Path home = Files.createDirectories(directory.resolve("dev/braid/lambdas"));
        for (byte[] bytes : nestOf(Lambdas.class))
            Files.write(
                    directory.resolve(ClassFile.of().parse(bytes).thisClass().asInternalName() + ".class"), bytes);
        Map<Path, String> first = rewrite(directory, home);
        assertThat(first.keySet()).anyMatch(path -> path.toString().contains("$Lambda$"));
        assertThat(rewrite(directory, home)).isEqualTo(first);
        Files.delete(home.resolve("Lambdas.class"));
        assertThat(rewrite(directory, home).keySet())
                .noneMatch(path -> path.toString().contains("$Lambda$"));
    }

    private static Map<Path, String> rewrite(Path directory, Path home) throws IOException {
        NamedLambdas.main(new String[] {directory.toString()});
        var files = new HashMap<Path, String>();
        try (var paths = Files.list(home)) {
            for (Path path : paths.toList()) files.put(path, Files.readString(path, StandardCharsets.ISO_8859_1));
        }
        return files;
    }

    private static List<byte[]> nestOf(Class<?> host) throws IOException {
        var classes = new ArrayList<byte[]>();
        for (Class<?> member : host.getNestMembers())
            try (var in = host.getResourceAsStream("/" + member.getName().replace('.', '/') + ".class")) {
                classes.add(in.readAllBytes());
            }
        return classes;
    }
}
