package dev.braid.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenApiTest {
    private static final Path ROOT = Path.of(System.getProperty("braid.root"));

    private final JsonNode paths = new YAMLMapper()
            .readTree(ROOT.resolve("docs/openapi.yaml").toFile())
            .get("paths");

    OpenApiTest() throws IOException {}

    @Test
    void everyOperatorsCallIsListed() throws IOException {
        String routes = Files.readString(ROOT.resolve("modules/api/src/main/java/dev/braid/api/Router.java"));
        assertThat(Pattern.compile("add\\(\\s*\"(\\w+) ([^\\s?\"]+)")
                        .matcher(routes)
                        .results())
                .hasSizeGreaterThan(20)
                .allSatisfy(route -> assertThat(
                                paths.path("/v1/" + route.group(2).replace("*", "{name}"))
                                        .has(route.group(1).toLowerCase(Locale.ROOT)))
                        .as(route.group())
                        .isTrue());
    }

    @Test
    void everyCallAdmitsJustTheRolesThatItStates(@TempDir Path directory) throws IOException {
        try (var node = new TestNode(directory)) {
            for (var path : paths.properties())
                for (var call : path.getValue().properties())
                    if (call.getValue().has("x-role"))
                        check(
                                node,
                                call.getKey().toUpperCase(Locale.ROOT),
                                path.getKey().replace("{name}", "x"),
                                call.getValue().get("x-role").asText());
        }
    }

    private static void check(TestNode node, String method, String path, String least) throws IOException {
        assertThat(node.call(method, path, null, "").status()).as(path).isEqualTo(401);
        for (Role role : Role.values()) {
            boolean allowed = least.equals("any") || role.includes(Role.valueOf(least.toUpperCase(Locale.ROOT)));
            int status = node.call(method, path, TestNode.token(Token.create(role)), "")
                    .status();
            assertThat(status != 403).as("%s %s as %s", method, path, role).isEqualTo(allowed);
        }
    }
}
