package dev.braid.sql.bind;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Long;

import dev.braid.frame.Type;
import dev.braid.operators.function.FunctionClasses;
import dev.braid.operators.function.Signature;
import dev.braid.operators.plan.UserFunction;
import dev.braid.sql.algebra.Lists;
import dev.braid.sql.script.Position;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** A user's static method, which must be marked as a {@link UserFunction}: SQL reaches no other Java code. */
public record JavaFunction(String className, String method, List<Type> parameters, Type result) {
    public static JavaFunction find(String className, String methodName, Position at) {
        List<MethodTypeDesc> marked = FunctionClasses.signatures(className, methodName);
        if (marked.size() != 1)
            throw at.refuse("the class path needs a public class " + className
                    + " with exactly one public static method " + methodName + " that is marked @UserFunction");
        MethodTypeDesc method = marked.getFirst();
        for (ClassDesc parameter : method.parameterList())
            if (List.of(CD_Long, CD_Double, CD_Boolean).contains(parameter))
                throw at.refuse("a function is never called with null, so it takes long, double and boolean unboxed");
        return new JavaFunction(
                className,
                methodName,
                Lists.map(method.parameterList(), parameter -> type(parameter, at)),
                type(method.returnType(), at));
    }

    public static boolean isBuiltIn(String name) {
        return Functions.isBuiltIn(name);
    }

    private static Type type(ClassDesc java, Position at) {
        if (Signature.typeOf(java) instanceof Type type) return type;
        throw at.refuse("a function may use boolean, long, double, String and Net, but not " + java.displayName());
    }
}
