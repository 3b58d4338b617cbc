package dev.braid.lambdas;

import java.io.IOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A step of the build, which gives each lambda in a module an ordinary class. The JVM would make hidden ones, of which the
 * ahead-of-time cache keeps no profiles, and which only fully optimised code allocates without a native call. See
 * journal/whole-nodes.md.
 */
public final class NamedLambdas {
    private static final ClassFile CLASS_FILE = ClassFile.of();
    private static final String INFIX = "$Lambda$";

    private final Map<String, byte[]> files = new TreeMap<>();
    private final Map<ClassDesc, List<ClassDesc>> lambdasByNest = new HashMap<>();

    private NamedLambdas() {}

    /** Rewrites a directory of classes in place. It and its libraries must be on the class path. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        var classes = new ArrayList<byte[]>();
        try (var paths = Files.find(
                directory, Integer.MAX_VALUE, (path, _) -> path.toString().endsWith(".class"))) {
            for (Path path : paths.sorted().toList())
                if (isOrphan(path, directory)) Files.delete(path);
                else classes.add(Files.readAllBytes(path));
        }
        // Writing an unchanged class would make Maven compile every module that uses it.
        for (var file : rewrite(classes).entrySet())
            if (!classes.contains(file.getValue())) Files.write(directory.resolve(file.getKey()), file.getValue());
    }

    /** Whether it is the lambda of a class that has since been compiled again, or deleted. */
    private static boolean isOrphan(Path file, Path directory) throws IOException {
        if (!file.getFileName().toString().contains(INFIX)) return false;
        ClassModel lambda = CLASS_FILE.parse(file);
        Path host = directory.resolve(pathOf(nestOf(lambda)));
        return !Files.exists(host)
                || !membersOf(CLASS_FILE.parse(host))
                        .contains(lambda.thisClass().asSymbol());
    }

    /** The class files, by their paths, that take the place of these. A class must come with all those nested in it. */
    static Map<String, byte[]> rewrite(Collection<byte[]> classes) {
        var rewriting = new NamedLambdas();
        for (byte[] bytes : classes) rewriting.rewriteClass(bytes);
        rewriting.lambdasByNest.forEach(rewriting::admitToNest);
        return rewriting.files;
    }

    private void rewriteClass(byte[] original) {
        ClassModel model = CLASS_FILE.parse(original);
        var transform = ClassTransform.transformingMethodBodies((code, element) -> rewriteCode(model, code, element));
        int before = files.size();
        byte[] bytes = CLASS_FILE.transformClass(model, transform);
        files.put(pathOf(model.thisClass().asSymbol()), files.size() > before ? bytes : original);
    }

    private void rewriteCode(ClassModel owner, CodeBuilder code, CodeElement element) {
        // Those of local variables would keep their old offsets. Nothing reads them at run time.
        if (element instanceof RuntimeVisibleTypeAnnotationsAttribute) return;
        if (!(element instanceof InvokeDynamicInstruction site && LambdaClass.of(site) instanceof LambdaClass lambda)) {
            code.with(element);
            return;
        }
        ClassDesc nest = nestOf(owner);
        List<ClassDesc> lambdas = lambdasByNest.computeIfAbsent(nest, _ -> new ArrayList<>());
        ClassDesc name = ClassDesc.ofInternalName(owner.thisClass().asInternalName() + INFIX + lambdas.size());
        lambdas.add(name);
        byte[] bytes = lambda.build(name, nest);
        // The JVM would verify it only when it first runs, which may be in a rare fault.
        for (VerifyError error : CLASS_FILE.verify(bytes)) throw error;
        files.put(pathOf(name), bytes);
        code.invokestatic(name, LambdaClass.FACTORY, site.typeSymbol());
    }

    /** A lambda's body is a private method, which only a member of its nest may call. */
    private void admitToNest(ClassDesc host, List<ClassDesc> lambdas) {
        files.compute(pathOf(host), (_, bytes) -> {
            ClassModel model = CLASS_FILE.parse(bytes);
            var members = new ArrayList<>(lambdas);
            members.addAll(membersOf(model));
            return CLASS_FILE.transformClass(
                    model,
                    ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                            .andThen(ClassTransform.endHandler(
                                    out -> out.with(NestMembersAttribute.ofSymbols(members)))));
        });
    }

    private static ClassDesc nestOf(ClassModel model) {
        return model.findAttribute(Attributes.nestHost())
                .map(attribute -> attribute.nestHost().asSymbol())
                .orElse(model.thisClass().asSymbol());
    }

    private static List<ClassDesc> membersOf(ClassModel host) {
        return host.findAttributes(Attributes.nestMembers()).stream()
                .flatMap(attribute -> attribute.nestMembers().stream())
                .map(ClassEntry::asSymbol)
                .toList();
    }

    private static String pathOf(ClassDesc type) {
        return type.packageName().replace('.', '/') + "/" + type.displayName() + ".class";
    }
}
