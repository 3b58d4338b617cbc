package dev.braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchmarksTest {
    @Test
    void everyBenchmarkCompiles(@TempDir Path classes) {
        var path = new ArrayList<>(List.of(System.getProperty("java.class.path")));
        for (String module : List.of("ingest", "history"))
            path.add(Installation.ROOT
                    .resolve("modules/" + module + "/target/test-classes")
                    .toString());
        int compiled = 0;
        for (File folder : Installation.ROOT.resolve("benchmarks").toFile().listFiles(File::isDirectory)) {
            File[] sources = folder.listFiles((_, name) -> name.endsWith(".java"));
            if (sources.length == 0) continue;
            var arguments = new ArrayList<>(
                    List.of("-proc:none", "-d", classes.toString(), "-cp", String.join(File.pathSeparator, path)));
            for (File source : sources) arguments.add(source.toString());
            var errors = new ByteArrayOutputStream();
            int status = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments.toArray(String[]::new));
            assertThat(status).as(errors::toString).isZero();
            compiled++;
        }
        assertThat(compiled).isPositive();
    }
}
