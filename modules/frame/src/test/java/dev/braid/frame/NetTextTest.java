package dev.braid.frame;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.wire.MalformedException;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NetTextTest {
    @ParameterizedTest
    @CsvSource({
        "192.0.2.7,192.0.2.7",
        "0.0.0.0,0.0.0.0",
        "::,::",
        "::1,::1",
        "1::,1::",
        "2001:DB8:0:0:1:0:0:1,2001:db8::1:0:0:1",
        "2001:0db8:0:1:1:1:1:1,2001:db8:0:1:1:1:1:1",
        "1:0:0:2:0:0:0:3,1:0:0:2::3",
        "::ffff:1.2.3.4,::ffff:102:304"
    })
    void addressesPrintCanonically(String text, String canonical) {
        assertThat(NetText.formatAddress(NetText.address(text))).isEqualTo(canonical);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "1.2.3",
                "1.2.3.4.5",
                "1.2.3.256",
                "01.2.3.4",
                "1.2.3.",
                ":",
                ":::",
                "1:",
                ":1",
                "1::2::3",
                "12345::",
                "1:2:3:4:5:6:7",
                "1:2:3:4:5:6:7:8:9",
                "1:2:3:4::5:6:7:8",
                "fe80::1%eth0",
                "1.2.3.4/24",
                "example.org"
            })
    void otherTextIsRefused(String text) {
        assertThatThrownBy(() -> NetText.address(text)).isInstanceOf(MalformedException.class);
    }

    @Test
    void aPrefixMustBeExact() {
        assertThat(NetText.formatPrefix(NetText.prefix("2a12:ca40:0:0:0:0:0:0/32")))
                .isEqualTo("2a12:ca40::/32");
        assertThat(NetText.prefix("0.0.0.0/0").contains(NetText.address("9.9.9.9")))
                .isTrue();
        assertThat(NetText.prefix("0.0.0.0/0").contains(NetText.address("::1"))).isFalse();
        assertThatThrownBy(() -> NetText.prefix("10.0.0.1/8")).hasMessageContaining("10.0.0.0/8");
        assertThatThrownBy(() -> NetText.prefix("10.0.0.0/33")).hasMessageContaining("length");
    }

    @ParameterizedTest
    @CsvSource({
        "::ffff:1.2.3.4,1.2.3.4/32",
        "::ffff:1.2.3.0/120,1.2.3.0/24",
        "::ffff:0:0/96,0.0.0.0/0",
        "::fffe:0:0/95,::fffe:0:0/95",
        "::1.2.3.4,::102:304/128",
        "1::ffff:1.2.3.4,1::ffff:102:304/128",
        "::1:ffff:1.2.3.4,::1:ffff:102:304/128"
    })
    void onlyTheMappedRangeMeansIpv4(String text, String meaning) {
        assertThat(NetText.formatPrefix(NetText.meaning(text))).isEqualTo(meaning);
    }

    @Property(seed = "1")
    void theJdkReadsWhatIsPrinted(@ForAll long high, @ForAll long low) {
        var net = new Net(high | (1L << 61), low, Net.V6 + 128);
        String text = NetText.formatAddress(net);
        assertThat(NetText.address(text)).isEqualTo(net);
        assertThat(Inet6Address.ofLiteral(text).getAddress())
                .isEqualTo(
                        ByteBuffer.allocate(16).putLong(net.high()).putLong(low).array());
    }
}
