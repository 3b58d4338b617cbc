package dev.braid.cli.lambdas;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A step of the build, which gives each lambda in some jars an ordinary class. The JVM would make hidden ones, of which the
 * ahead-of-time cache keeps no profiles, and which only fully optimised code allocates without a native call. See
 * journal/whole-nodes.md.
 */
public final class NamedLambdas {
    private static final ClassFile CLASS_FILE = ClassFile.of();

    private final Map<String, byte[]> files = new TreeMap<>();
    private final Map<ClassDesc, List<ClassDesc>> lambdasByNest = new HashMap<>();

    private NamedLambdas() {}

    /** Rewrites the jars in place. They and their libraries must be on the class path. */
    public static void main(String[] jars) {
        Arrays.stream(jars).parallel().map(Path::of).forEach(NamedLambdas::rewriteJar);
    }

    private static void rewriteJar(Path jar) {
        try (FileSystem zip = FileSystems.newFileSystem(jar);
                var paths = Files.walk(zip.getPath("/"))) {
            var classes = new ArrayList<byte[]>();
            for (Path path : paths.sorted().toList())
                if (path.toString().endsWith(".class")) classes.add(Files.readAllBytes(path));
            for (var file : rewrite(classes).entrySet()) Files.write(zip.getPath(file.getKey()), file.getValue());
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }

    /** The class files, by their paths, that take the place of these. A class must come with all those nested in it. */
    static Map<String, byte[]> rewrite(Collection<byte[]> classes) {
        var rewriting = new NamedLambdas();
        for (byte[] bytes : classes) rewriting.rewriteClass(CLASS_FILE.parse(bytes));
        rewriting.lambdasByNest.forEach(rewriting::admitToNest);
        return rewriting.files;
    }

    private void rewriteClass(ClassModel model) {
        var transform = ClassTransform.transformingMethodBodies((code, element) -> rewriteCode(model, code, element));
        files.put(pathOf(model.thisClass().asSymbol()), CLASS_FILE.transformClass(model, transform));
    }

    private void rewriteCode(ClassModel owner, CodeBuilder code, CodeElement element) {
        if (!(element instanceof InvokeDynamicInstruction site && LambdaClass.of(site) instanceof LambdaClass lambda)) {
            code.with(element);
            return;
        }
        ClassDesc nest = owner.findAttribute(Attributes.nestHost())
                .map(attribute -> attribute.nestHost().asSymbol())
                .orElse(owner.thisClass().asSymbol());
        List<ClassDesc> lambdas = lambdasByNest.computeIfAbsent(nest, _ -> new ArrayList<>());
        ClassDesc name = ClassDesc.ofInternalName(owner.thisClass().asInternalName() + "$Lambda$" + lambdas.size());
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
            for (var attribute : model.findAttributes(Attributes.nestMembers()))
                for (var member : attribute.nestMembers()) members.add(member.asSymbol());
            return CLASS_FILE.transformClass(
                    model,
                    ClassTransform.dropping(NestMembersAttribute.class::isInstance)
                            .andThen(ClassTransform.endHandler(
                                    out -> out.with(NestMembersAttribute.ofSymbols(members)))));
        });
    }

    private static String pathOf(ClassDesc type) {
        return type.packageName().replace('.', '/') + "/" + type.displayName() + ".class";
    }
}
