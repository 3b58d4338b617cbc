package dev.braid.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.simulator.check.TextCheck;
import org.junit.jupiter.api.Test;

class TextCheckTest extends ScriptScenario {
    @Test
    void anUnansweredScriptExcusesOnlyOneStartOfItsTable() {
        start("measurements");
        var check = new TextCheck(cluster);
        String reader = counting("q", TABLE), plain = counting("q", "measurements");
        var _ = check.sent(reader);
        run(reader);
        keysAfter(10);
        check.sent(plain).accept(ok("POST sql", plain));
        keysAfter(10);
        check.run(deliveries);

        run(reader);
        keysAfter(10);

        assertThatThrownBy(() -> check.run(deliveries)).hasMessageContaining("came from version");
    }
}
