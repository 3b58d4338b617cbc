package dev.braid.node.shell;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapToucherTest {
    @Test
    void itLeavesStacksCodeAndWhatIsOnlyReservedAlone() {
        assertThat(HeapToucher.heapIn("""
                        c0000000-c1000000 rw-p 00000000 00:00 0
                        Size:              16384 kB
                        VmFlags: rd wr mr mw me ac
                        d0000000-d8000000 rw-p 00000000 00:00 0
                        Size:             131072 kB
                        VmFlags: rd wr mr mw me ac hg
                        d8000000-ffe00000 ---p 00000000 00:00 0
                        VmFlags: mr mw me nr hg
                        7fdbf0200000-7fdbf0600000 rwxp 00000000 00:00 0
                        VmFlags: rd wr ex mr mw me ac hg
                        """)).containsExactly(new HeapToucher.Range(0xd0000000L, 0xd8000000L));
    }
}
