package dev.braid.cli.lambdas;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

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

    private static List<byte[]> nestOf(Class<?> host) throws IOException {
        var classes = new ArrayList<byte[]>();
        for (Class<?> member : host.getNestMembers())
            try (var in = host.getResourceAsStream("/" + member.getName().replace('.', '/') + ".class")) {
                classes.add(in.readAllBytes());
            }
        return classes;
    }
}
