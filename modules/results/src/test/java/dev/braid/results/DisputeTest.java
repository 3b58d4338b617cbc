package dev.braid.results;

import dev.braid.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** The rig's consoles check every window that they are shown. */
class DisputeTest {
    @Test
    @ExpectedToFail(
            because = "The first copy of a frame is used at once, and the second is compared with it later",
            with = "window .* expected: .*total")
    void noConsoleIsShownAWindowOnWhichTwinsDisagree() {
        Rig rig = new Rig(2).start(30);
        rig.run(10);
        rig.world.machine("a2-1").extraWorkNanos = 500_000_000;
        rig.knobs.get("a1-1").brokenSalt = 0;
        rig.run(10);
    }
}
