package dev.braid.operators.expr;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import dev.braid.operators.CallWatcher;
import dev.braid.operators.EndlessRecursionException;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Vector;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Calls a {@link UserFunction}. */
final class UserMethod extends RowKernel {
    /** A chain of causes can be a loop. */
    private static final int MOST_CAUSES = 16;

    /** The JVM cuts a trace off at 1,024. */
    private static final int DEEP_FRAMES = 1000;

    private static final long LARGE_STACK_BYTES = 64L << 20;

    private final Method method;
    private final Expr.UserCall call;

    private UserMethod(Method method, Expr.UserCall call) {
        this.call = call;
        this.method = method;
    }

    /** The class isn't initialised until it has shown the annotation, so a plan can't run just any code. */
    static UserMethod find(Expr.UserCall call) {
        String name = call.className() + "." + call.method();
        try {
            var found = new ArrayList<Method>();
            for (Method method : Class.forName(call.className(), false, UserMethod.class.getClassLoader())
                    .getMethods())
                if (method.getName().equals(call.method())
                        && method.isAnnotationPresent(UserFunction.class)
                        && Modifier.isStatic(method.getModifiers())
                        && method.getParameterCount() == call.args().size()) found.add(method);
            if (found.size() == 1) return new UserMethod(found.getFirst(), call);
        } catch (ClassNotFoundException | LinkageError e) {
            throw new QueryLimitException(
                    name + " can't be loaded on this node (" + e + "). Install its jar on all.", e);
        }
        throw new QueryLimitException(name + " must name exactly one public static method marked @UserFunction");
    }

    Type parameterType(int index) {
        Class<?> type = method.getParameterTypes()[index];
        if (type == boolean.class || type == Boolean.class) return Type.BOOLEAN;
        if (type == long.class || type == Long.class) return Type.BIGINT;
        if (type == double.class || type == Double.class) return Type.DOUBLE;
        if (type == String.class) return Type.VARCHAR;
        if (type == Net.class) return Type.CIDR;
        throw new QueryLimitException(method.getName() + " takes a " + type.getName() + ", which no column holds");
    }

    @Override
    public void apply(Vector[] args, Vector out, int count) {
        CallWatcher watcher = watcher();
        watcher.enter(call, Thread.currentThread()::interrupt);
        try {
            super.apply(args, out, count);
        } finally {
            leave(watcher);
        }
    }

    private static void leave(CallWatcher watcher) {
        try {
            watcher.leave();
        } finally {
            // An interrupt would close the next file that this thread uses.
            Thread.interrupted();
        }
    }

    private static CallWatcher watcher() {
        return CallWatcher.CURRENT.orElse(CallWatcher.NOBODY);
    }

    @Override
    @Nullable
    Object compute(Object[] args, Type result) {
        try {
            return switch (method.invoke(null, args)) {
                case null -> null;
                case String text -> Texts.bounded(Texts.wellFormed(text));
                case Double number -> Double.isFinite(number) ? number : null;
                case Net net -> net.truncate(net.isV6() ? 128 : 32).unmapped();
                case Long number -> number;
                case Boolean truth -> truth;
                default -> throw new QueryLimitException(method.getName() + " returns a type that no column holds");
            };
        } catch (InvocationTargetException e) {
            if (!(errorOfMachine(e) instanceof Error error)) return null;
            String reason = method.getName() + " failed: " + error;
            if (isFullStack(error) && overflowsALargeStack(args)) throw new EndlessRecursionException(reason);
            throw new QueryLimitException(reason, error);
        } catch (OutOfMemoryError | StackOverflowError e) {
            throw e;
        } catch (IllegalAccessException | Error e) {
            // What a class's initialiser throws comes unwrapped, if it is an error.
            throw new QueryLimitException(method.getName() + " can't be called: " + e, e);
        } finally {
            watcher().returned();
        }
    }

    /** A want of memory, of stack or of a class depends on the machine, so it must not become part of a result. A library may have wrapped it. */
    private static @Nullable Throwable errorOfMachine(Throwable thrown) {
        Throwable cause = thrown.getCause();
        for (int depth = 0; cause != null && depth < MOST_CAUSES; depth++) {
            if (cause instanceof VirtualMachineError || cause instanceof LinkageError) return cause;
            cause = cause.getCause();
        }
        return null;
    }

    private static boolean isFullStack(@Nullable Throwable error) {
        return error instanceof StackOverflowError && error.getStackTrace().length >= DEEP_FRAMES;
    }

    /** A compiled method takes less stack, so a call that only just overflows here may succeed at another node. */
    private boolean overflowsALargeStack(Object[] args) {
        var again = new FutureTask<>(() -> method.invoke(null, args));
        Thread.ofPlatform().daemon().stackSize(LARGE_STACK_BYTES).start(again);
        try {
            again.get();
            return false;
        } catch (ExecutionException e) {
            return isFullStack(errorOfMachine(e));
        } catch (InterruptedException _) {
            again.cancel(true);
            return false;
        }
    }
}
