package dev.braid.operators.function;

import dev.braid.operators.function.Messages.Ending;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The program of a {@link FunctionProcess}, and the only place where users' code runs. */
public final class FunctionMain {
    /** It answers with the rows that it has after this long, so that costly functions take turns, and a wait means one long call. */
    private static final long TURN_NANOS = 20_000_000;

    private static final long ORPHAN_CHECK_NANOS = 250_000_000;

    /** So large that only an endless recursion fills it. A call that only just fits one might do so at some nodes alone. */
    private static final long STACK_BYTES = 64L << 20;

    /** The JVM cuts a trace off at 1,024. */
    private static final int DEEP_FRAMES = 1000;

    /** A chain of causes can be a loop. */
    private static final int MOST_CAUSES = 16;

    private static final int MOST_REASON_CHARS = 500;

    /** A call whose child processes were killed under it may return, with a wrong result. */
    private static volatile boolean isEnding;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<Signature, Method> methods = new HashMap<>();

    private FunctionMain() {}

    /** @param args the parent's process id */
    public static void main(String[] args) {
        Thread caller =
                Thread.ofPlatform().name("function").stackSize(STACK_BYTES).unstarted(new FunctionMain()::serve);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> end(isExiting(caller) ? 0 : Messages.ENDED_FROM_ASIDE)));
        caller.start();
        // A call that never returns would not see its input end.
        try {
            long parent = Long.parseLong(args[0]);
            while (ProcessHandle.current().parent().orElseThrow().pid() == parent) {
                LockSupport.parkNanos(ORPHAN_CHECK_NANOS);
                Thread.interrupted();
            }
        } finally {
            end(Messages.ENDED_FROM_ASIDE);
        }
    }

    private static boolean isExiting(Thread thread) {
        return Stream.of(thread.getStackTrace())
                .anyMatch(frame -> frame.getClassName().equals(Runtime.class.getName())
                        && frame.getMethodName().equals("exit"));
    }

    private static void end(int status) {
        isEnding = true;
        try {
            ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
        } finally {
            Runtime.getRuntime().halt(status);
        }
    }

    private void serve() {
        try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream("/dev/fd/3"), 1 << 16));
                var out = new FileOutputStream("/dev/fd/4")) {
            var reply = new WireWriter();
            out.write(Messages.STARTED);
            while (true) {
                answer(Messages.receive(in), reply);
                while (isEnding) LockSupport.park();
                Messages.send(reply, out);
            }
        } catch (IOException _) {
            // The node has gone.
        } finally {
            end(Messages.ENDED_FROM_ASIDE);
        }
    }

    private void answer(WireReader request, WireWriter reply) {
        long beganNanos = System.nanoTime(), cpuNanos = threads.getCurrentThreadCpuTime();
        try {
            int skipped = request.i32();
            Method method = find(new Signature(request.text(), request.text(), request.text()));
            var args = new Object[method.getParameterCount()];
            Messages.begin(reply);
            for (int row = 0; request.remaining() > 0 && request.bool(); row++) {
                for (int i = 0; i < args.length; i++) args[i] = Messages.read(request);
                if (row < skipped) continue;
                Messages.write(reply.bool(true), call(method, args));
                if (reply.size() >= Messages.FULL_BYTES || System.nanoTime() - beganNanos >= TURN_NANOS) break;
            }
            reply.bool(false).u8(Ending.DONE.ordinal()).i64(threads.getCurrentThreadCpuTime() - cpuNanos);
        } catch (ReflectiveOperationException | RuntimeException | Error e) {
            boolean isEndless = e instanceof StackOverflowError && e.getStackTrace().length >= DEEP_FRAMES;
            String reason = e.getCause() == null ? e.toString() : e + ", from " + e.getCause();
            Messages.begin(reply)
                    .bool(false)
                    .u8((isEndless ? Ending.ENDLESS_RECURSION : Ending.FAILED).ordinal())
                    .text(reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS)));
        }
    }

    private Method find(Signature signature) throws ReflectiveOperationException {
        if (methods.get(signature) instanceof Method known) return known;
        Class<?> owner = Class.forName(signature.className());
        Method method = owner.getMethod(
                signature.method(),
                MethodType.fromMethodDescriptorString(signature.descriptor(), owner.getClassLoader())
                        .parameterArray());
        // Spares each call the check.
        method.trySetAccessible();
        methods.put(signature, method);
        return method;
    }

    private @Nullable Object call(Method method, @Nullable Object[] args) throws IllegalAccessException {
        try {
            Object result = method.invoke(null, args);
            return result instanceof String text && text.length() > FunctionCalls.MOST_CHARS ? null : result;
        } catch (InvocationTargetException e) {
            // A want of memory, of stack or of a class depends on the machine, so it must not become part of a result.
            // A library may have wrapped it.
            Throwable cause = e.getCause();
            for (int depth = 0; cause != null && depth < MOST_CAUSES; depth++, cause = cause.getCause())
                if (cause instanceof VirtualMachineError || cause instanceof LinkageError) throw (Error) cause;
            return null;
        } finally {
            // The next row must not depend on this one.
            Thread.interrupted();
        }
    }
}
