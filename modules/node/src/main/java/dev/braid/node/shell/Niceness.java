package dev.braid.node.shell;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Tells the kernel which threads matter least. Java's own thread priorities do nothing on Linux. */
public final class Niceness {
    /** A sixth of another thread's share. Much less would make the collector wait for the thread to stop. */
    private static final int STEPS = 8;

    private Niceness() {}

    /** Lowers the calling thread for good, and any thread that it starts. Other systems would lower the whole process. */
    @SuppressWarnings("restricted") // The launcher enables native access.
    public static void lowerThisThread() {
        if (!System.getProperty("os.name").equals("Linux")) return;
        Linker linker = Linker.nativeLinker();
        MethodHandle nice = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT));
        try {
            nice.invokeExact(STEPS);
        } catch (Throwable cause) {
            throw new IllegalStateException("can't lower a thread's priority", cause);
        }
    }
}
