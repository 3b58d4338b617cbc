package dev.braid.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TokensTest {
    private static final byte[] OLD = "o".repeat(32).getBytes(StandardCharsets.UTF_8);
    private static final byte[] NEW = "n".repeat(32).getBytes(StandardCharsets.UTF_8);

    private final Tokens tokens = new Tokens(List.of(OLD));
    private final Token token = Token.create("probe-7", Role.INGEST, List.of("ams"), 1234);

    @Test
    void anyListedSecretVerifiesAndTheFirstSigns() {
        assertThat(new Tokens(List.of(NEW, OLD)).verify(tokens.sign(token))).isEqualTo(token);
        assertThat(new Tokens(List.of(NEW)).verify(tokens.sign(token))).isNull();
        assertThat(tokens.verify(new Tokens(List.of(NEW, OLD)).sign(token))).isNull();
    }

    @Test
    void noBitCanBeChanged() {
        byte[] bytes = Base64.getUrlDecoder().decode(tokens.sign(token).substring("braid1_".length()));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] changed = bytes.clone();
            changed[bit / 8] ^= (byte) (1 << bit % 8);
            assertThat(tokens.verify("braid1_" + Base64.getUrlEncoder().encodeToString(changed)))
                    .isNull();
        }
    }

    @Property(seed = "1")
    void otherTextIsNoToken(@ForAll String text, @ForAll byte[] bytes) {
        assertThat(tokens.verify("braid1_" + text)).isNull();
        assertThat(tokens.verify("braid1_" + Base64.getUrlEncoder().encodeToString(bytes)))
                .isNull();
    }

    @Test
    void aSessionCannotProlongItself() {
        Token session = Token.create(Role.ADMIN).asSession(Role.ADMIN, 1000);
        assertThat(session.asSession(Role.READ, 9000).expiresMillis()).isEqualTo(1000);
    }
}
