package dev.braid.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaPackage;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchitectureTest {
    /** The rows of the manual's table of modules. A module may use only the rows above its own. */
    private static final List<String> LAYERS = layersInTheManual();

    private static final String[] STATE_MACHINES =
            packages("overlay cluster.paxos ingest replica results control tables api catalog");

    private static JavaClasses braid;

    /** ArchUnit would ignore the body of a lambda that the build has given a class, so it gets copies with those methods renamed. */
    @BeforeAll
    static void importClasses(@TempDir Path copies) throws IOException {
        for (File module : Installation.ROOT.resolve("modules").toFile().listFiles()) {
            Path classes = module.toPath().resolve("target/classes");
            try (var paths = Files.walk(classes)) {
                for (Path path :
                        paths.filter(each -> each.toString().endsWith(".class")).toList()) {
                    Path copy = copies.resolve(classes.relativize(path));
                    Files.createDirectories(copy.getParent());
                    Files.writeString(
                            copy, Files.readString(path, ISO_8859_1).replace("lambda$", "lambda_"), ISO_8859_1);
                }
            }
        }
        braid = new ClassFileImporter().importPath(copies);
    }

    private static List<String> layersInTheManual() {
        String page = contentOf(
                Installation.ROOT.resolve("docs/internals/architecture.md").toFile());
        return page.substring(page.indexOf("## Modules"))
                .lines()
                .filter(line -> line.startsWith("| `"))
                .map(row -> row.split("\\|")[1].replaceAll("[`,]", "").strip())
                .toList();
    }

    private static String[] packages(String modules) {
        return Stream.of(modules.split(" "))
                .map(module -> "dev.braid." + module + "..")
                .toArray(String[]::new);
    }

    @Test
    void everyModuleHasALayer() {
        assertThat(String.join(" ", LAYERS).split(" "))
                .containsExactlyInAnyOrder(
                        Installation.ROOT.resolve("modules").toFile().list())
                .containsAll(braid.getPackage("dev.braid").getSubpackages().stream()
                        .map(JavaPackage::getRelativeName)
                        .toList());
    }

    @Test
    void theInvariantsNameOnlyClassesAndScriptsThatExist() throws IOException {
        var names = new HashSet<String>();
        var folders = new ArrayList<>(List.of(Installation.ROOT.resolve("checks")));
        for (File module : Installation.ROOT.resolve("modules").toFile().listFiles())
            folders.add(module.toPath().resolve("src"));
        for (Path folder : folders)
            try (var paths = Files.walk(folder)) {
                paths.forEach(path -> names.add(path.getFileName().toString().replace(".java", "")));
            }
        String page = Files.readString(Installation.ROOT.resolve("docs/internals/invariants.md"));
        assertThat(Pattern.compile("`([\\w.-]+)`").matcher(page).results().map(name -> name.group(1)))
                .isNotEmpty()
                .allMatch(names::contains);
    }

    @Test
    void dependenciesRunOneWay() {
        for (int layer = 0; layer < LAYERS.size() - 1; layer++)
            for (String module : LAYERS.get(layer).split(" ")) {
                String others = Stream.of(String.join(" ", LAYERS.subList(layer, LAYERS.size()))
                                .split(" "))
                        .filter(other -> !other.equals(module))
                        .collect(Collectors.joining(" "));
                noClasses()
                        .that()
                        .resideInAnyPackage(packages(module))
                        .should()
                        .dependOnClassesThat()
                        .resideInAnyPackage(packages(others))
                        .allowEmptyShould(true)
                        .check(braid);
            }
    }

    /** A module's root package is left out, since it holds both the interfaces and the wiring. */
    @Test
    void soDoThoseBetweenAModulesPackages() {
        slices().matching("dev.braid.(*).(*)..").should().beFreeOfCycles().check(braid);
    }

    @Test
    void stateMachinesTouchTheWorldOnlyThroughTheirPlatform() {
        noClasses()
                .that()
                .resideInAnyPackage(STATE_MACHINES)
                .or()
                .haveSimpleName("NodeCore")
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(Collections.class, "shuffle", List.class)
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, Files.class, SecureRandom.class, ThreadLocalRandom.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("io.netty..", "java.nio.channels..")
                .check(braid);
    }

    @Test
    void onlyThePlannerKnowsCalcite() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.braid.sql..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.calcite..")
                .check(braid);
    }
}
