package dev.braid.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFileTest {
    private static final String GOOD = """
            secret_file: cluster.key
            plaintext_http: true
            sql: [a.sql]
            retention: 2h
            sites:
              - name: no
                region: europe
                location: [59.9, 10.7]
                streams: [pings]
                consoles: true
                nodes:
                  - {name: no-1, peer: "10.0.0.1:1", http: "10.0.0.1:2", peer_bind: "0.0.0.0:7"}
              - name: ams
                region: europe
                location: [52.4, 4.9]
                streams: [pings]
                nodes:
                  - {name: ams-1, peer: "10.0.1.1:1", http: "10.0.1.1:2"}
              - name: syd
                region: oceania
                streams: [pings]
                ingest: [[syd-1, syd-2, ams-1], [syd-1, syd-2, no-1]]
                nodes:
                  - {name: syd-2, peer: "10.0.2.2:1", http: "10.0.2.2:2"}
                  - {name: syd-1, peer: "10.0.2.1:1", http: "10.0.2.1:2"}
            """;

    @TempDir
    Path directory;

    private ClusterFile read(String yaml) throws IOException {
        Files.writeString(directory.resolve("cluster.key"), Base64.getEncoder().encodeToString(new byte[32]) + "\r\n");
        Files.writeString(directory.resolve("a.sql"), "\uFEFFSELECT 1");
        return ClusterFile.read(Files.writeString(directory.resolve("cluster.yaml"), yaml));
    }

    @Test
    void noBreakSpacesFromAWebPageChangeNothing() throws IOException {
        assertThat(read(GOOD.replace(' ', '\u00A0')).topology().sites())
                .isEqualTo(read(GOOD).topology().sites());
    }

    @Test
    void readsEverySetting() throws IOException {
        ClusterFile file = read(GOOD);
        assertThat(file.keepWindows()).isEqualTo(7200);
        assertThat(file.scripts()).containsExactly(new ClusterFile.Script("a.sql", "SELECT 1"));
        assertThat(file.bind(new NodeId("no-1"))).isEqualTo(new ClusterFile.Bind("0.0.0.0:7", "10.0.0.1:2"));
        assertThat(file.topology().trios())
                .extracting(trio -> trio.name() + trio.members())
                .containsExactly(
                        "ams[ams-1, no-1, syd-1]",
                        "no[no-1, ams-1, syd-1]",
                        "syd[syd-1, syd-2, ams-1]",
                        "syd+2[syd-1, syd-2, no-1]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            consoles: true | console: true | line 10, console: there is no such setting
            name: ams-1 | name: no-1 | line 18, name: the node no-1 is already in use
            10.0.1.1:1 | 10.0.1.1 | line 18, peer: '10.0.1.1' is not an address
            10.0.1.1:1 | 0.0.0.0:1 | put this one in peer_bind
            59.9 | 159.9 | line 8, location: write a number from -90 to 90
            retention: 2h | retention: 2 | line 4, retention: write a whole number and a unit
            a.sql | b.sql | line 3, sql: there is no file
            syd-2, no-1 | syd-2, no-9 | line 22, ingest: no node is named no-9
            [a.sql] | [a.sql | is not valid YAML
            region: oceania | consoles: no | line 19, sites: `region` is missing
            """)
    void namesThePlaceOfAMistake(String good, String bad, String complaint) {
        assertThatThrownBy(() -> read(GOOD.replace(good, bad)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(complaint);
    }

    private AlertmanagerSettings alertmanager(String url, String more) throws IOException {
        return read(GOOD + "alertmanager: {queries: [q], urls: ['" + url + "']" + more + "}\n")
                .live()
                .alertmanager();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "u:a^hidden@localhost",
                "u:a/hidden@localhost",
                "u:12/hidden@localhost",
                "u:12#hidden@localhost",
                "u:a@hidden@localhost",
                "u:hidden%@localhost",
                "u:hidden@[:::]",
                "u:hidden@a:99999",
                "u:hidden@",
                "a!b"
            })
    void aMalformedAlertmanagerUrlIsRefusedWithoutQuotingItsPassword(String url) {
        assertThatThrownBy(() -> alertmanager("http://" + url, ""))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining("urls: ")
                .hasMessageNotContaining("hidden");
    }

    @Test
    void anAlertmanagerGetsAPasswordOrAToken() throws IOException {
        assertThat(alertmanager("http://u:a%2F+@mon_alerts:9093/api/v2/alerts/", "")
                        .receivers())
                .containsExactly(new AlertmanagerSettings.Receiver("http://mon_alerts:9093", "Basic dTphLys="));
        Files.writeString(directory.resolve("token"), "\uFEFFsecret\r\n");
        assertThat(alertmanager("https://[::1]/am", ", token_file: token").receivers())
                .containsExactly(new AlertmanagerSettings.Receiver("https://[::1]/am", "Bearer secret"));
        assertThatThrownBy(() -> alertmanager("https://u:p@a", ", token_file: token"))
                .hasMessageContaining("keep one");
        assertThatThrownBy(() -> alertmanager("https://a", ", ca: token"))
                .hasMessageContaining("no usable certificate");
    }

    /** Such a name is looked up only if it is a number, so this asks no name server. */
    @Test
    void aHostThatTheJdksUrlsDoNotTakeIsReachedByItsAddress() throws IOException {
        assertThat(HttpAddress.of("http://127.1:8001/v1/status")).hasToString("http://127.0.0.1:8001/v1/status");
        assertThat(HttpAddress.of("https://alerts.example/a")).hasToString("https://alerts.example/a");
        assertThat(Names.problemWithAddress("[:::]:8001")).isNotNull();
    }
}
