package dev.braid.node.shell;

import dev.braid.operators.CallWatcher;
import java.util.concurrent.Semaphore;
import java.util.logging.Level;
import java.util.logging.LogManager;
import java.util.logging.Logger;

/**
 * Keeps a user's function from ending the node with {@link System#exit}. The JDK logs that call on the caller's thread before it acts,
 * and ignores what the logger throws, so the thread is held there for good.
 */
public final class ExitGuard {
    /** A logger that nothing refers to is collected, with its settings. */
    private static final Logger EXITS = Logger.getLogger("java.lang.Runtime");

    private ExitGuard() {}

    public static void install() {
        // A library that reads a configuration resets every logger.
        LogManager.getLogManager().addConfigurationListener(ExitGuard::watch);
        watch();
    }

    private static void watch() {
        EXITS.setLevel(Level.ALL);
        EXITS.setFilter(_ -> {
            if (CallWatcher.CURRENT.orElse(CallWatcher.NOBODY).refusesExit()) new Semaphore(0).acquireUninterruptibly();
            return false;
        });
    }
}
