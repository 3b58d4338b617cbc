package dev.braid.history.engine;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.braid.history.sums.CheckedFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stands in for the C library's reads and writes, so that DuckDB gets a job's files through its {@link JobFiles}. */
final class FileCalls {
    private static final FunctionDescriptor IN_TURN = FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG);
    private static final FunctionDescriptor AT_OFFSET = IN_TURN.appendArgumentLayouts(JAVA_LONG);
    private static final MethodHandle READ = Imports.ofC("read", IN_TURN);
    private static final MethodHandle WRITE = Imports.ofC("write", IN_TURN);
    private static final MethodHandle PREAD = Imports.ofC("pread", AT_OFFSET);
    private static final MethodHandle PWRITE = Imports.ofC("pwrite", AT_OFFSET);
    private static final MethodHandle LSEEK = Imports.ofC("lseek", IN_TURN);
    private static final long SEEK_CUR = 1;

    /** Stands for the descriptor's own offset. */
    private static final long NEXT = -1;

    private FileCalls() {}

    /** DuckDB must be loaded, and idle. */
    static void install() {
        try {
            var imports = new Imports();
            for (String call : new String[] {"read", "write"}) {
                MethodHandle ours = MethodHandles.lookup().findStatic(FileCalls.class, call, AT_OFFSET.toMethodType());
                imports.replace("p" + call, AT_OFFSET, ours);
                imports.replace(call, IN_TURN, MethodHandles.insertArguments(ours, 3, NEXT));
            }
        } catch (Throwable e) {
            throw new IllegalStateException("the SQL engine can't verify its reads here; it needs Linux", e);
        }
    }

    static long read(int descriptor, long address, long count, long offset) {
        try {
            Path path = pathOf(descriptor);
            if (!(JobFiles.current() instanceof JobFiles files && files.checks(path)))
                return offset == NEXT
                        ? (long) READ.invokeExact(descriptor, address, count)
                        : (long) PREAD.invokeExact(descriptor, address, count, offset);
            long at = offset == NEXT ? skip(descriptor, 0) : offset;
            long given = files.read(path, diskOf(descriptor), bufferOf(address, count), at);
            if (offset == NEXT && given > 0) skip(descriptor, given);
            return given;
        } catch (Throwable e) {
            return failure(e);
        }
    }

    static long write(int descriptor, long address, long count, long offset) {
        try {
            long taken = offset == NEXT
                    ? (long) WRITE.invokeExact(descriptor, address, count)
                    : (long) PWRITE.invokeExact(descriptor, address, count, offset);
            if (taken > 0 && JobFiles.current() instanceof JobFiles files && files.sumsWrites())
                files.written(pathOf(descriptor))
                        .wrote(bufferOf(address, taken), offset == NEXT ? skip(descriptor, 0) - taken : offset);
            return taken;
        } catch (Throwable e) {
            return failure(e);
        }
    }

    /** A throwable can't pass through DuckDB, which may also go on after an error. */
    private static long failure(Throwable cause) {
        if (JobFiles.current() instanceof JobFiles files) files.fail(cause);
        return -1;
    }

    private static Path pathOf(int descriptor) throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
    }

    private static long skip(int descriptor, long bytes) throws Throwable {
        return (long) LSEEK.invokeExact(descriptor, bytes, SEEK_CUR);
    }

    private static ByteBuffer bufferOf(long address, long count) {
        return Imports.MEMORY.asSlice(address, Math.min(count, 1 << 30)).asByteBuffer();
    }

    private static CheckedFile.Disk diskOf(int descriptor) {
        return (into, at) -> {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment wanted = MemorySegment.ofBuffer(into);
                MemorySegment target = wanted.isNative() ? wanted : arena.allocate(wanted.byteSize());
                int count = (int) (long) PREAD.invokeExact(descriptor, target.address(), target.byteSize(), at);
                if (!wanted.isNative()) wanted.copyFrom(target);
                into.position(into.position() + Math.max(count, 0));
                return count;
            } catch (Throwable e) {
                throw new IllegalStateException(e);
            }
        };
    }
}
