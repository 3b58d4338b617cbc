package dev.braid.lambdas;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.MethodTypeDesc;
import org.jspecify.annotations.Nullable;

/**
 * The class that the JVM's {@code LambdaMetafactory} would make for one lambda or method reference.
 *
 * @param factory from the values that it captures to its interface
 * @param erased the type of the interface's method
 * @param generic that type as this lambda sees it
 */
record LambdaClass(
        String method,
        MethodTypeDesc factory,
        MethodTypeDesc erased,
        DirectMethodHandleDesc body,
        MethodTypeDesc generic) {
    static final String FACTORY = "capture$";
    private static final String INSTANCE = "INSTANCE";

    /** Null for other call sites, and for the few lambdas that box, unbox or widen a value. Those are left to the JVM. */
    static @Nullable LambdaClass of(InvokeDynamicInstruction site) {
        if (!site.bootstrapMethod().methodName().equals("metafactory")) return null;
        var arguments = site.bootstrapArgs();
        var lambda = new LambdaClass(
                site.name().stringValue(),
                site.typeSymbol(),
                (MethodTypeDesc) arguments.get(0),
                (DirectMethodHandleDesc) arguments.get(1),
                (MethodTypeDesc) arguments.get(2));
        return lambda.onlyCasts() ? lambda : null;
    }

    byte[] build(ClassDesc name, ClassDesc nest) {
        return ClassFile.of().build(name, type -> {
            type.withFlags(ACC_FINAL | ACC_SYNTHETIC)
                    .withInterfaceSymbols(factory.returnType())
                    .with(NestHostAttribute.of(nest))
                    .withMethodBody(INIT_NAME, constructor(), ACC_PRIVATE, code -> initialise(code, name))
                    .withMethodBody(method, erased, ACC_PUBLIC, code -> callBody(code, name));
            for (int i = 0; i < factory.parameterCount(); i++)
                type.withField(field(i), factory.parameterType(i), ACC_PRIVATE | ACC_FINAL);
            if (factory.parameterCount() == 0) shareOneInstance(type, name);
            else
                type.withMethodBody(
                        FACTORY, factory, ACC_STATIC, code -> create(code, name).areturn());
        });
    }

    private boolean onlyCasts() {
        MethodTypeDesc called = body.invocationType();
        for (int i = 0; i < erased.parameterCount(); i++)
            if (!isCast(erased.parameterType(i), called.parameterType(factory.parameterCount() + i))) return false;
        return erased.returnType().equals(CD_void) || isCast(called.returnType(), erased.returnType());
    }

    private static boolean isCast(ClassDesc from, ClassDesc to) {
        return from.equals(to) || (!from.isPrimitive() && !to.isPrimitive());
    }

    private void shareOneInstance(ClassBuilder type, ClassDesc name) {
        type.withField(INSTANCE, name, ACC_PRIVATE | ACC_STATIC | ACC_FINAL);
        type.withMethodBody(
                CLASS_INIT_NAME,
                MTD_void,
                ACC_STATIC,
                code -> create(code, name).putstatic(name, INSTANCE, name).return_());
        type.withMethodBody(
                FACTORY,
                factory,
                ACC_STATIC,
                code -> code.getstatic(name, INSTANCE, name).areturn());
    }

    private CodeBuilder create(CodeBuilder code, ClassDesc name) {
        code.new_(name).dup();
        for (int i = 0; i < factory.parameterCount(); i++) load(code, factory, i);
        return code.invokespecial(name, INIT_NAME, constructor());
    }

    private void initialise(CodeBuilder code, ClassDesc name) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int i = 0; i < factory.parameterCount(); i++)
            load(code.aload(0), factory, i).putfield(name, field(i), factory.parameterType(i));
        code.return_();
    }

    private void callBody(CodeBuilder code, ClassDesc name) {
        if (body.kind() == Kind.CONSTRUCTOR) code.new_(body.owner()).dup();
        for (int i = 0; i < factory.parameterCount(); i++)
            code.aload(0).getfield(name, field(i), factory.parameterType(i));
        for (int i = 0; i < erased.parameterCount(); i++)
            cast(load(code, erased, i), erased.parameterType(i), generic.parameterType(i));
        Opcode call = switch (body.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
            default -> body.isOwnerInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        };
        var type = MethodTypeDesc.ofDescriptor(body.lookupDescriptor());
        code.invoke(call, body.owner(), body.methodName(), type, body.isOwnerInterface());
        cast(code, body.invocationType().returnType(), erased.returnType());
        code.return_(TypeKind.from(erased.returnType()));
    }

    private static void cast(CodeBuilder code, ClassDesc from, ClassDesc to) {
        if (!to.isPrimitive() && !to.equals(from) && !to.equals(CD_Object)) code.checkcast(to);
    }

    private static CodeBuilder load(CodeBuilder code, MethodTypeDesc type, int parameter) {
        return code.loadLocal(TypeKind.from(type.parameterType(parameter)), code.parameterSlot(parameter));
    }

    private MethodTypeDesc constructor() {
        return factory.changeReturnType(CD_void);
    }

    private static String field(int index) {
        return "captured" + index;
    }
}
