package dev.braid.simulator;

import dev.braid.operators.plan.UserFunction;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A function that fails at one node, on arguments that the others get past. It runs in another process, so a file counts its calls. */
public final class FrailFunction {
    static final String DECLARATION = "CREATE FUNCTION frail AS '" + FrailFunction.class.getName() + ".same';";

    private final long id;
    private final Path file;

    /** @param id tells it from those of other worlds that run at the same time */
    FrailFunction(long id) {
        this.id = id;
        file = fileOf(ProcessHandle.current(), id);
    }

    @UserFunction
    public static long same(long value, long id) throws IOException {
        Path file = fileOf(ProcessHandle.current().parent().orElseThrow(), id);
        if (!Files.exists(file)) return value;
        String[] plan = Files.readString(file).split(" ", -1);
        int left = Integer.parseInt(plan[0]);
        // The second try must fail too.
        if (left == 0) Files.delete(file);
        else Files.writeString(file, (left - 1) + " " + plan[1]);
        if (left > 1) return value;
        if (plan[1].equals("exit")) System.exit(3);
        throw new StackOverflowError();
    }

    String of(String argument) {
        return "frail(" + argument + ", " + id + ")";
    }

    /** @param call 1 for the next */
    void overflowAtCall(int call) {
        plan(call + " overflow");
    }

    void exitAtNextCall() {
        plan("1 exit");
    }

    private void plan(String plan) {
        try {
            Files.writeString(file, plan);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void reset() {
        file.toFile().delete();
    }

    private static Path fileOf(ProcessHandle tests, long id) {
        return Path.of(System.getProperty("java.io.tmpdir"), "frail-" + tests.pid() + "-" + id);
    }
}
