package dev.braid.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class WireTest {
    @Property(seed = "1")
    void numbersComeBackUnchanged(@ForAll long value) {
        var in = new WireReader(
                new WireWriter(0).varint(value).signedVarint(value).i64(value).toBytes());
        assertThat(new long[] {in.varint(), in.signedVarint(), in.i64()}).containsOnly(value);
        assertThat(in.remaining()).isZero();
    }

    @Test
    void aLengthPastTheEndIsMalformed() {
        var in = new WireReader(new WireWriter().varint(Integer.MAX_VALUE).toBytes());
        assertThatThrownBy(in::bytes).isInstanceOf(MalformedException.class);
    }
}
