package dev.braid.upgrade;

/** Why the step can't go ahead. It names the query or file, and what to do. */
final class Obstacle extends RuntimeException {
    private static final long serialVersionUID = 1;

    Obstacle(String message) {
        super(message);
    }
}
