import dev.braid.frame.Type;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Times a Java function for each row, in chunks of several sizes, and checks every result. See journal/function-processes.md.
 * Compile and run it with a checkout's braid-operators, braid-frame and braid-wire jars on the class path.
 */
public class FunctionCost {
    @UserFunction
    public static long twice(long x) {
        return 2 * x;
    }

    @UserFunction
    public static String grade(long rttMicros, String region) {
        return rttMicros < (region.equals("oceania") ? 300_000 : 150_000) ? "good" : "poor";
    }

    public static void main(String[] args) {
        var random = new SplittableRandom();
        Vector numbers = Vector.of(Type.BIGINT).reset(Chunk.ROWS), texts = Vector.of(Type.VARCHAR).reset(Chunk.ROWS);
        for (int row = 0; row < Chunk.ROWS; row++) {
            numbers.values()[row] = random.nextLong(400_000);
            texts.texts()[row] = random.nextInt(10) == 0 ? "oceania" : "europe";
        }
        Expr number = new Expr.Ref(0, Type.BIGINT), text = new Expr.Ref(1, Type.VARCHAR);
        for (var call : List.of(
                new Expr.UserCall("FunctionCost", "twice", List.of(number), Type.BIGINT),
                new Expr.UserCall("FunctionCost", "grade", List.of(number, text), Type.VARCHAR))) {
            long began = System.nanoTime();
            var evaluator = new Evaluator(List.of(call), () -> 0);
            evaluator.evaluate(new Chunk(new Vector[] {numbers, texts}, 1));
            System.out.printf("%s: first %d ms;", call.method(), (System.nanoTime() - began) / 1_000_000);
            // The first round warms up.
            for (int rows : new int[] {1024, 1, 16, 1024}) {
                var chunk = new Chunk(new Vector[] {numbers, texts}, rows);
                long done = 0, start = System.nanoTime();
                Vector out = null;
                for (; System.nanoTime() - start < 1_500_000_000; done += rows) out = evaluator.evaluate(chunk).column(0);
                System.out.printf(" %d rows %.0f ns a row;", rows, (System.nanoTime() - start) / (double) done);
                for (int row = 0; row < rows; row++) {
                    long x = numbers.values()[row];
                    if (out.isText() ? !out.texts()[row].equals(grade(x, texts.texts()[row])) : out.values()[row] != twice(x))
                        throw new AssertionError("row " + row);
                }
            }
            System.out.println();
        }
    }
}
