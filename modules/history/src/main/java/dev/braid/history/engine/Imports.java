package dev.braid.history.engine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;

/**
 * The table through which DuckDB's library calls the C library. Neither its driver nor its C API can give it a file system, so this is
 * the one place where its reads can be served. The layout is that of 64-bit ELF. See journal/read-checks.md.
 */
@SuppressWarnings("restricted")
final class Imports {
    private static final long DT_PLTRELSZ = 2, DT_STRTAB = 5, DT_SYMTAB = 6, DT_JMPREL = 23;
    private static final int RTLD_DL_LINKMAP = 2;

    /** Of a relocation, and of a symbol. */
    private static final int ENTRY_BYTES = 24;

    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private final Map<String, Long> slots = new HashMap<>();

    /** The library must be loaded. */
    Imports() throws Throwable {
        long linkMap;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment found = arena.allocate(JAVA_LONG);
            var _ = (int) ofC("dladdr1", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_INT))
                    .invokeExact(
                            SymbolLookup.loaderLookup().findOrThrow("duckdb_open"),
                            arena.allocate(ADDRESS, 4),
                            found,
                            RTLD_DL_LINKMAP);
            linkMap = found.get(JAVA_LONG, 0);
        }
        long base = word(linkMap);
        var dynamic = new HashMap<Long, Long>();
        for (long at = word(linkMap + 16); word(at) != 0; at += 16) dynamic.put(word(at), word(at + 8));
        long table = dynamic.getOrDefault(DT_JMPREL, 0L), end = table + dynamic.getOrDefault(DT_PLTRELSZ, 0L);
        for (long at = table; at < end; at += ENTRY_BYTES) {
            long symbol = dynamic.getOrDefault(DT_SYMTAB, 0L) + (word(at + 8) >>> 32) * ENTRY_BYTES;
            slots.put(MEMORY.getString(dynamic.getOrDefault(DT_STRTAB, 0L) + (int) word(symbol)), base + word(at));
        }
    }

    static MethodHandle ofC(String function, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(function), type);
    }

    /** The substitute must not throw. */
    void replace(String function, FunctionDescriptor type, MethodHandle substitute) {
        if (!(slots.get(function) instanceof Long slot))
            throw new IllegalStateException("this DuckDB doesn't call " + function);
        MEMORY.set(ADDRESS, slot, Linker.nativeLinker().upcallStub(substitute, type, Arena.global()));
    }

    private static long word(long address) {
        return MEMORY.get(JAVA_LONG, address);
    }
}
