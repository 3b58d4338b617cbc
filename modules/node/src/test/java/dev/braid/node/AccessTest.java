package dev.braid.node;

import static dev.braid.node.TestNode.BATCHES;
import static dev.braid.node.TestNode.READ;
import static dev.braid.node.TestNode.WINDOWS;
import static dev.braid.node.TestNode.batch;
import static dev.braid.node.TestNode.token;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.cluster.SecretPermissions;
import dev.braid.cluster.TokenNames;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.ingest.ExportOutcome;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTest {
    @TempDir
    Path directory;

    private TestNode node;

    @BeforeEach
    void start() throws IOException {
        node = new TestNode(directory);
        node.member.exportOutcome = (ExportOutcome.Pages) (page, _) -> page.accept(List.of());
    }

    @AfterEach
    void stop() throws IOException {
        node.close();
    }

    @ParameterizedTest
    @CsvSource({
        "POST, /v1/streams/pings/batches, ingest admin",
        "GET, /v1/streams/pings/batches?from=1&to=2, read analyst admin",
        "GET, /v1/queries/slow/windows, read analyst admin",
        "GET, /metrics, read analyst admin",
        "GET, /v1/status, read analyst admin",
        "GET, /v1/streams/pings, ingest read analyst admin",
        "POST, /v1/queries, analyst admin",
        "DELETE, /v1/queries/slow, analyst admin",
        "DELETE, /v1/streams/pings, admin",
        "POST, /v1/sql, analyst admin"
    })
    void eachAddressAdmitsItsRolesOnly(String method, String path, String roles) throws IOException {
        assertThat(status(method, path, null)).isEqualTo(401);
        assertThat(status(method, path, "not-a-token")).isEqualTo(401);
        for (Role role : Role.values())
            assertThat(status(method, path, token(Token.create(role))))
                    .as(role.name())
                    .isEqualTo(roles.contains(role.toString()) ? 200 : 403);
    }

    @Test
    void otherRequestsReachControlWhole() throws IOException {
        assertThat(node.call("POST", "/v1/sites/s%C3%A3o+p/suspend?why=a+b", token(Token.create(Role.ADMIN)), "body")
                        .body())
                .contains("POST [sites, são+p, suspend] {why=a b} body");
    }

    @Test
    void aScopedTokenTouchesOnlyItsSitesBatches() throws IOException {
        String ingest = token(Token.create("p", Role.INGEST, List.of("rtm"), Token.NEVER));
        String read = token(Token.create("r", Role.READ, List.of("rtm"), Token.NEVER));
        assertThat(status("POST", BATCHES + "?site=rtm", ingest)).isEqualTo(200);
        assertThat(status("POST", BATCHES, ingest)).isEqualTo(403);
        assertThat(node.call(
                                "POST",
                                BATCHES + "?site=rtm",
                                ingest,
                                batch(1).replace("{\"source", "{\"site\":\"ams\",\"source"))
                        .status())
                .isEqualTo(403);
        assertThat(status("GET", BATCHES + "?site=rtm&from=1&to=1", read)).isEqualTo(200);
        assertThat(status("GET", BATCHES + "?from=1&to=1", read)).isEqualTo(403);
        assertThat(status("GET", WINDOWS, read)).isEqualTo(403);
    }

    @Test
    void expiryAndRevocationAlsoEndOpenStreams() throws IOException {
        assertThat(status("GET", WINDOWS, token(Token.create("old", Role.READ, List.of(), 1))))
                .isEqualTo(401);
        Token token = Token.create("ana", Role.READ, List.of(), Token.NEVER);
        for (String revoked : List.of(token.id(), token.name())) {
            node.onLoop(() -> node.member.revoke("somebody-else"));
            try (Wire wire = node.connect().request("GET", WINDOWS, token(token), "")) {
                assertThat(wire.replyHead().status()).isEqualTo(200);
                node.onLoop(() -> node.member.revoke(revoked));
                assertThat(wire.event("end")).contains("no longer valid");
                assertThat(wire.event("status")).isNull();
            }
            assertThat(status("GET", WINDOWS, token(token))).isEqualTo(401);
        }
    }

    @Test
    void revokingATenantEndsItsNamedTokensToo() throws IOException {
        for (String tenant : List.of("aurora", "Aurora Networks")) {
            String named = token(
                    Token.create("grafana", Role.READ, List.of(), Token.NEVER).limitedTo(List.of(), tenant));
            assertThat(status("GET", WINDOWS, named)).isNotEqualTo(401);
            node.onLoop(() -> node.member.revoke(TokenNames.ofTenant(tenant)));
            assertThat(status("GET", WINDOWS, named)).isEqualTo(401);
        }
    }

    @Test
    void onlyTheOperatorsCommandsGetInUntilTheCatalogIsKnownToBeCurrent() throws IOException {
        node.member.current = false;
        assertThat(status("GET", WINDOWS, READ)).isEqualTo(503);
        assertThat(status("POST", "/v1/sql", token(Token.create(Role.ADMIN)))).isEqualTo(503);
        String commands = token(Token.create(TokenNames.COMMAND_LINE, Role.ADMIN, List.of(), Token.NEVER));
        assertThat(status("GET", "/v1/status", commands)).isEqualTo(200);
    }

    @Test
    void aTokensTextYieldsItsId() {
        Token token = Token.create(Role.READ);
        assertThat(TokenNames.withoutSecret("Bearer " + token(token))).isEqualTo(token.id());
        assertThat(TokenNames.withoutSecret(token(token).substring(0, 40))).isEqualTo(token.id());
        assertThat(TokenNames.withoutSecret("ana")).isEqualTo("ana");
    }

    @Test
    void aNodeClosesASecretThatEveryoneCanRead() throws Exception {
        Path file = directory.resolve("cluster.key");
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        assumeTrue(SecretPermissions.isExposed(file), "the temporary directory is private");
        node.close();
        node = new TestNode(directory);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-r-----");
    }

    @Test
    void theSecretRotatesWithoutAStopAndABrokenFileChangesNothing() throws Exception {
        Path file = directory.resolve("cluster.key");
        Files.writeString(file, "half a k");
        TestNode.await("a warning", () -> node.metric("braid_warning{code=\"reload-failed\"}") == 1);

        byte[] fresh = "f".repeat(32).getBytes(StandardCharsets.UTF_8);
        Files.writeString(file, Base64.getEncoder().encodeToString(fresh));
        TestNode.await("the old token refused", () -> status("GET", "/v1/status", READ) == 401);
        assertThat(status("GET", "/v1/status", new Tokens(List.of(fresh)).sign(Token.create(Role.READ))))
                .isEqualTo(200);
        assertThat(node.member.secrets).containsExactly(fresh);
    }

    @Test
    void aLoginEndsWithTheKeyOfTheTokenThatMadeIt() throws Exception {
        Path file = directory.resolve("cluster.key");
        String old = Files.readString(file).strip();
        byte[] fresh = "f".repeat(32).getBytes(StandardCharsets.UTF_8);
        String freshToken = new Tokens(List.of(fresh)).sign(Token.create(Role.READ));
        Files.writeString(file, Base64.getEncoder().encodeToString(fresh) + "\n" + old);
        TestNode.await("the new key", () -> status("GET", "/v1/status", freshToken) == 200);
        Wire.Reply login = node.call("POST", "/v1/session", token(Token.create(Role.ADMIN)), "");
        String cookie = "Cookie: " + login.headers().get("set-cookie").split(";")[0];
        String freshLogin = node.call("POST", "/v1/session", freshToken, "")
                .json()
                .get("read_token")
                .asText();
        assertThat(status("GET", "/v1/status", null, cookie)).isEqualTo(200);

        Files.writeString(file, Base64.getEncoder().encodeToString(fresh));
        TestNode.await("the old token refused", () -> status("GET", "/v1/status", READ) == 401);
        assertThat(status("GET", "/v1/status", null, cookie)).isEqualTo(401);
        assertThat(status("GET", "/v1/status", login.json().get("read_token").asText()))
                .isEqualTo(401);
        assertThat(status("GET", "/v1/status", freshLogin)).isEqualTo(200);
    }

    @Test
    void aLoginWorksOnlyFromTheNodesOwnPage() throws IOException {
        Wire.Reply login = node.call("POST", "/v1/session", token(Token.create(Role.ADMIN)), "");
        assertThat(login.headers().get("set-cookie")).contains("HttpOnly", "SameSite=Strict");
        String cookie = "Cookie: other=1; " + login.headers().get("set-cookie").split(";")[0];

        assertThat(status("GET", WINDOWS, null, cookie)).isEqualTo(200);
        assertThat(status("POST", "/v1/sql", null, cookie, "X-Braid-Console: 1", "Sec-Fetch-Site: same-origin"))
                .isEqualTo(200);
        assertThat(status("POST", "/v1/sql", null, cookie)).isEqualTo(403);
        assertThat(status("GET", "/v1/session", null, cookie, "Sec-Fetch-Site: same-site"))
                .isEqualTo(403);
        assertThat(node.call("OPTIONS", "/v1/sql", null, "", "Origin: http://elsewhere")
                        .headers())
                .doesNotContainKey("access-control-allow-credentials")
                .hasEntrySatisfying(
                        "access-control-allow-headers", it -> assertThat(it).doesNotContainIgnoringCase("x-braid"));
    }

    @Test
    void aTokenThatIsRevokedWhileItsBodyComesChangesNothing() throws IOException {
        String admin = token(Token.create("leaked", Role.ADMIN, List.of(), Token.NEVER));
        try (var wire = new Wire(node.port)) {
            wire.send(Wire.head("POST", "/v1/sql", admin, "Content-Length: 1", "Expect: 100-continue"));
            assertThat(wire.replyHead().status()).isEqualTo(100);
            node.onLoop(() -> node.member.revoke("leaked"));
            assertThat(wire.send(";").reply().status()).isEqualTo(401);
        }
    }

    @Test
    void aPageGetsATokenThatOnlyReadsForItsSecondGateway() throws IOException {
        var session = node.call(
                        "POST", "/v1/session", token(Token.create("ana", Role.ANALYST, List.of(), Token.NEVER)), "")
                .json();
        String forOthers = session.get("read_token").asText();
        assertThat(session.get("other_gateways")).hasSize(2);
        assertThat(node.call("GET", "/v1/status", forOthers, "", "Origin: http://first-gateway")
                        .headers())
                .containsEntry("access-control-allow-origin", "*");
        assertThat(status("POST", "/v1/queries", forOthers)).isEqualTo(403);
        node.onLoop(() -> node.member.revoke("ana"));
        assertThat(status("GET", "/v1/status", forOthers)).isEqualTo(401);
    }

    @Test
    void theConsolesFilesNeedNoTokenAndNothingElseIsServed() throws IOException {
        Wire.Reply file = node.call("GET", "/test/sample.js", null, "");
        assertThat(file.body()).isEqualTo("export {};\n");
        assertThat(file.headers().get("content-security-policy")).contains("default-src 'self'");
        assertThat(status(
                        "GET",
                        "/test/sample.js",
                        null,
                        "If-None-Match: " + file.headers().get("etag")))
                .isEqualTo(304);
        for (String path : List.of("/missing.js", "/../console/test/sample.js", "/test%2fsample.js", "/test"))
            assertThat(status("GET", path, null)).as(path).isEqualTo(404);
    }

    private int status(String method, String path, String token, String... headers) throws IOException {
        try (Wire wire = node.connect()) {
            return wire.request(method, path, token, method.equals("POST") ? batch(1) : "", headers)
                    .replyHead()
                    .status();
        }
    }
}
