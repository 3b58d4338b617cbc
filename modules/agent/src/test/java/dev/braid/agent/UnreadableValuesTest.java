package dev.braid.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.wire.MalformedException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** A value that can't be read is a bad row. It becomes no null, and costs no row in silence. */
class UnreadableValuesTest {
    private static final String[] JUNK = {"?", "x", "1.2.3", "1e400", "0x", "AS", "٣", "1_", "70000.1", "9".repeat(25)};

    @TempDir
    Path directory;

    private String print(String format, String text) throws Exception {
        var agent = new AgentCommand();
        var out = new StringWriter();
        Path file = Files.writeString(directory.resolve("input"), text.replace('~', '\n'));
        new CommandLine(agent).setOut(new PrintWriter(out)).parseArgs("--format", format, "--print", file.toString());
        agent.call();
        return out.toString();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            bgpdump  ! 65546 ! BGP4MP|1799538001|A|::1|1|10.0.0.0/8|1 @|IGP|::1|0|0||NAG||
            bgpdump  ! 6     ! BGP4MP|1799538001|A|::1|1|10.0.0.0/8|1|IGP|::1|0|0||NAG||~BGP4MP|1799538002|STATE|::1|1|@|1
            ris-live ! 65546 ! {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","path":[1,"@"],"announcements":[{"prefixes":["10.0.0.0/8"]}]}}
            ris-live ! [1]   ! {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","path":@,"announcements":[{"prefixes":["10.0.0.0/8"]}]}}
            ris-live ! ["::/0"] ! {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","withdrawals":@}}
            ris-live ! ["::/0"] ! {"type":"ris_message","data":{"timestamp":1799145600,"peer":"::1","type":"UPDATE","path":[1],"announcements":[{"prefixes":@}]}}
            atlas    ! 1.5   ! {"type":"ping","timestamp":1799145600,"dst_addr":"::1","result":[{"rtt":"@"}]}
            atlas    ! rtt   ! {"type":"ping","timestamp":1799145600,"dst_addr":"::1","result":[{"@":1.5}]}
            atlas    ! [{"rtt":1}] ! {"type":"ping","timestamp":1799145600,"dst_addr":"::1","result":@}
            atlas    ! dst_addr ! {"type":"ping","timestamp":1799145600,"@":"::1","result":[{"rtt":1}]}
            fping    ! 1.5   ! [1799145600.1] ::1 : [0], 64 bytes, @ ms
            csv      ! 15    ! ts,target,rtt_us~1799145600,::1,@
            jsonl    ! 15    ! {"ts":1799145600,"target":"::1","rtt_us":"@"}
            """)
    void drawnJunkInAValuesPlaceIsRefused(String format, String sound, String text) throws Exception {
        String expected = print(format, text.replace("@", sound));
        assertThat(expected).isNotEmpty();
        var random = new Random(60);
        for (int draw = 0; draw < 60; draw++) {
            String junk = JUNK[random.nextInt(JUNK.length)] + JUNK[random.nextInt(JUNK.length)] + "9".repeat(20);
            String garbled = text.replace("@", sound.startsWith("[") ? '"' + junk + '"' : junk);
            try {
                assertThat(print(format, garbled)).as(garbled).isEqualTo(expected);
            } catch (MalformedException refusal) {
                assertThat(refusal).hasMessageContaining("line");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 1.10        | 65546
            65535.65535   | 4294967295
            1 {1.10,2}    | null
            (64512 64513) | null
            ''            | null
            """)
    void anOriginIsTheLastNumberOfItsPath(String path, String origin) throws Exception {
        assertThat(print("bgpdump", "BGP4MP|1799538001|A|::1|1|10.0.0.0/8|" + path + "|IGP|::1|0|0||NAG||"))
                .contains("\"origin_as\":" + origin + ",");
    }
}
