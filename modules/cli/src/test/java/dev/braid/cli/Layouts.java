package dev.braid.cli;

import dev.braid.testing.Golden;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.reflect.AccessFlag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** What each method of a node writes as bytes, in order and from which values, and the order of the constants that it sends by number. */
final class Layouts {
    /** These write for clients, or for a node's own child processes. The engine's frames are compared byte for byte. */
    private static final Pattern EXEMPT = Pattern.compile(
            "dev/braid/(agent|client|lab|simulator|world|upgrade|operators|gateway/http|history/(postgres|engine|job))/.*");

    private static final Pattern STORES = Pattern.compile(
            "dev/braid/(platform|frame|wire|control/catalog|cluster/paxos|ingest/seal|\\w+/(store|parquet|rows|keep))/.*");
    private static final Pattern DISK =
            Pattern.compile("dev/braid/platform/(Disk|DiskFile|AtomicFile)|java/nio/file/.*");
    private static final String WRITER = "dev/braid/wire/WireWriter";
    private static final int MOST_OPERANDS = 4;

    /** @param calls owners and names, as in the keys of {@link #methods} */
    private record Method(List<String> writes, Set<String> calls, Set<String> numberedEnums) {}

    /** Overloads share a key. */
    private final Map<String, List<Method>> methods = new TreeMap<>();

    private final Map<String, String> enums = new HashMap<>();
    private final Set<String> storing = new HashSet<>();

    Layouts(Path modules) throws IOException {
        for (String module : modules.toFile().list())
            try (var paths = Files.walk(modules.resolve(module).resolve("target/classes"))) {
                for (Path path : paths.toList())
                    if (path.toString().endsWith(".class")) read(ClassFile.of().parse(path));
            }
        for (String method : List.copyOf(storing)) addCallees(method);
    }

    List<String> sent() {
        return lines(false);
    }

    List<String> stored() {
        return lines(true);
    }

    private List<String> lines(boolean stored) {
        var lines = new ArrayList<String>();
        var numbered = new TreeSet<String>();
        methods.forEach((name, overloads) -> {
            if (storing.contains(name) != stored) return;
            for (Method method : overloads) {
                if (method.writes.isEmpty()) continue;
                lines.add(Golden.remarked(String.join(" ", method.writes), simple(name)));
                numbered.addAll(method.numberedEnums);
            }
        });
        for (String name : numbered)
            if (enums.containsKey(name)) lines.add(Golden.remarked(enums.get(name), simple(name)));
        return lines;
    }

    /** What a storing method writes, or reads back, is stored too. */
    private void addCallees(String caller) {
        for (Method method : methods.get(caller))
            for (String callee : method.calls) {
                if (callee.matches(".*\\.(read|decode)"))
                    for (String writer : List.of("write", "encode")) addStoring(callee.replaceFirst("\\w+$", writer));
                addStoring(callee);
            }
    }

    private void addStoring(String name) {
        boolean writes = methods.getOrDefault(name, List.of()).stream().anyMatch(each -> !each.writes.isEmpty());
        if (writes && storing.add(name)) addCallees(name);
    }

    private void read(ClassModel type) {
        String name = type.thisClass().asInternalName();
        if (type.flags().has(AccessFlag.ENUM))
            enums.put(
                    name,
                    type.fields().stream()
                            .filter(field -> field.flags().has(AccessFlag.ENUM))
                            .map(field -> field.fieldName().stringValue())
                            .toList()
                            .toString());
        if (EXEMPT.matcher(name).matches()) return;
        for (MethodModel model : type.methods()) {
            if (model.code().isEmpty()) continue;
            String key = key(name, model.methodName().stringValue());
            Method method = read(model.code().orElseThrow().elementList());
            methods.computeIfAbsent(key, _ -> new ArrayList<>()).add(method);
            if (STORES.matcher(name).matches()
                    || method.calls.stream()
                            .anyMatch(call -> DISK.matcher(call.split("\\.")[0]).matches())) storing.add(key);
        }
    }

    private static Method read(List<CodeElement> code) {
        var method = new Method(new ArrayList<>(), new HashSet<>(), new HashSet<>());
        var locals = new HashMap<Integer, String>();
        var operands = new ArrayList<String>();
        for (CodeElement element : code)
            switch (element) {
                case LocalVariable local -> {
                    if (!local.type().stringValue().contains(WRITER))
                        locals.putIfAbsent(local.slot(), local.name().stringValue());
                }
                case LoadInstruction load -> {
                    if (locals.get(load.slot()) instanceof String name && !name.equals("this")) operands.add(name);
                }
                case StoreInstruction _ -> operands.clear();
                case ConstantInstruction constant -> {
                    if (constant.constantValue() instanceof Number number) operands.add(number.toString());
                }
                case OperatorInstruction operator ->
                    operands.add(operator.opcode().name());
                case FieldInstruction field -> {
                    if (!field.owner().asInternalName().contains("Lambda"))
                        operands.add(field.name().stringValue());
                }
                case InvokeInstruction call -> {
                    String owner = call.owner().asInternalName();
                    String name = call.name().stringValue();
                    method.calls.add(key(owner, name));
                    if (name.equals("ordinal")) method.numberedEnums.add(owner);
                    if (isWrite(owner, name, call.type().stringValue())) {
                        List<String> last =
                                operands.subList(Math.max(0, operands.size() - MOST_OPERANDS), operands.size());
                        method.writes.add(name + "(" + String.join(",", last) + ")");
                        operands.clear();
                    } else if (!name.matches("<init>|capture\\$")) operands.add(name);
                }
                default -> {}
            }
        return method;
    }

    private static boolean isWrite(String owner, String name, String signature) {
        if (name.matches("<init>|(lambda|capture)\\$.*|send.*|tell|transmit")) return false;
        if (owner.equals("java/nio/ByteBuffer")) return name.startsWith("put") || name.equals("order");
        if (owner.equals(WRITER)) return signature.endsWith(WRITER + ";") && !name.equals("clear");
        return signature.contains(WRITER);
    }

    /** A lambda's body counts with the method that has it, and the class that the build gives it as one method. */
    private static String key(String owner, String method) {
        if (owner.contains("$Lambda$")) return owner + ".call";
        return owner + "." + method.replaceFirst("lambda\\$(\\w+)\\$\\d+", "$1");
    }

    private static String simple(String name) {
        return name.substring(name.lastIndexOf('/') + 1);
    }
}
