package dev.braid.replica.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.catalog.Priority;
import dev.braid.frame.Type;
import dev.braid.operators.CallWatcher;
import dev.braid.operators.QueryLimitException;
import dev.braid.operators.expr.Evaluator;
import dev.braid.operators.plan.Expr;
import dev.braid.operators.plan.UserFunction;
import dev.braid.operators.vector.Chunk;
import dev.braid.operators.vector.Vector;
import dev.braid.replica.flow.QueryCode;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
public class FunctionWatchTest {
    private static final Semaphore CALLED = new Semaphore(0);
    private static final Semaphore MAY_RETURN = new Semaphore(0);

    private final FunctionWatch watch = new FunctionWatch();
    private final QueryCode code = TestLoop.code(1, Priority.NORMAL);
    private final List<String> stopped = new ArrayList<>();

    @UserFunction
    public static long lookUp() throws InterruptedException {
        CALLED.release();
        MAY_RETURN.acquire();
        return 1;
    }

    /** It catches what the node's guard throws, as a library may. */
    @UserFunction
    public static long exit() {
        CallWatcher.CURRENT.get().triedToExit();
        return 1;
    }

    @Test
    void aCallThatHasTriedToExitGivesNoResult() {
        assertThatThrownBy(call("exit", 1)::join).hasMessageContaining("tried to end");
    }

    public static final class Unready {
        private static final long VALUE = fail();

        private static long fail() {
            throw new ServiceConfigurationError("no provider");
        }

        @UserFunction
        public static long value() {
            return VALUE;
        }
    }

    /** Any other error would end the node. */
    @Test
    void anErrorOfAClassesInitialiserStopsOnlyItsQuery() {
        assertThatThrownBy(call(Unready.class, "value", 1)::join).hasCauseInstanceOf(QueryLimitException.class);
    }

    /** The interrupt makes the function throw, which would otherwise count as a null. */
    @Test
    void aCallThatNeverReturnsStopsItsQueryAndGivesNoResult() {
        CompletableFuture<Chunk> work = call("lookUp", 1);
        CALLED.acquireUninterruptibly();
        review(FunctionWatch.PATIENCE_REVIEWS);
        assertThat(stopped).containsExactly("a call of the Java function lookUp did not return within a minute");
        assertThatThrownBy(work::join).hasMessageContaining("did not return");
    }

    @Test
    void slowCallsMayTakeAnyTimeTogetherAndAreAnnouncedBeforehand() {
        var heard = new CopyOnWriteArrayList<List<String>>();
        watch.tell(heard::add);
        CompletableFuture<Chunk> work = call("lookUp", 3);
        for (int row = 0; row < 3; row++) {
            CALLED.acquireUninterruptibly();
            assertThat(heard.getLast()).hasSize(1);
            review(FunctionWatch.PATIENCE_REVIEWS - 1);
            MAY_RETURN.release();
        }
        work.join();
        assertThat(stopped).isEmpty();
        assertThat(heard.getLast()).isEmpty();
    }

    private void review(int times) {
        for (int i = 0; i < times; i++) watch.review((_, reason) -> stopped.add(reason));
    }

    private CompletableFuture<Chunk> call(String function, int rows) {
        return call(FunctionWatchTest.class, function, rows);
    }

    private CompletableFuture<Chunk> call(Class<?> owner, String function, int rows) {
        var call = new Expr.UserCall(owner.getName(), function, List.of(), Type.BIGINT);
        return CompletableFuture.supplyAsync(
                () -> watch.watch(
                        code, () -> new Evaluator(List.of(call), () -> 0).evaluate(new Chunk(new Vector[0], rows))),
                Thread.ofPlatform().daemon()::start);
    }
}
