package dev.braid.node.shell;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.braid.operators.CallWatcher;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.security.ProtectionDomain;
import org.jspecify.annotations.Nullable;

/**
 * Lets only a node's main thread call {@link System#exit}. On any other the call throws, so a user's function gives up its locks and its
 * thread. It is a Java agent, which bin/braid adds to nodes that have functions. See journal/bugs/exit-keeps-a-lock.md.
 */
public final class ExitGuard implements Runnable {
    /** As an error of the machine, it never becomes a function's null. */
    public static final class Refused extends VirtualMachineError {
        private static final long serialVersionUID = 1;

        private Refused() {
            super("a Java function tried to end its node's process");
        }
    }

    private static volatile @Nullable Thread main;

    public static void premain(String options, Instrumentation jvm) throws UnmodifiableClassException {
        main = Thread.currentThread();
        var rewriter = new Rewriter();
        jvm.addTransformer(rewriter, true);
        jvm.retransformClasses(Runtime.class);
        jvm.removeTransformer(rewriter);
    }

    /** The first thing that {@link Runtime#exit} does. */
    @Override
    public void run() {
        if (Thread.currentThread().equals(main)) return;
        CallWatcher.CURRENT.orElse(CallWatcher.NOBODY).triedToExit();
        throw new Refused();
    }

    private static final class Rewriter implements ClassFileTransformer, CodeTransform {
        @Override
        public byte @Nullable [] transform(
                ClassLoader loader, String name, Class<?> type, ProtectionDomain domain, byte[] bytes) {
            if (!Runtime.class.equals(type)) return null;
            return ClassFile.of()
                    .transformClass(
                            ClassFile.of().parse(bytes),
                            ClassTransform.transformingMethodBodies(
                                    method -> method.methodName().equalsString("exit"), this));
        }

        /** The JDK's classes can't name ours, so they find the guard by reflection. */
        @Override
        public void atStart(CodeBuilder code) {
            ClassDesc loader = ClassDesc.of("java.lang.ClassLoader"), runnable = ClassDesc.of("java.lang.Runnable");
            code.invokestatic(loader, "getSystemClassLoader", MethodTypeDesc.of(loader))
                    .loadConstant(ExitGuard.class.getName())
                    .invokevirtual(loader, "loadClass", MethodTypeDesc.of(CD_Class, CD_String))
                    .invokevirtual(CD_Class, "newInstance", MethodTypeDesc.of(CD_Object))
                    .checkcast(runnable)
                    .invokeinterface(runnable, "run", MTD_void);
        }

        @Override
        public void accept(CodeBuilder code, CodeElement element) {
            code.with(element);
        }
    }
}
