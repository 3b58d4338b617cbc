package dev.braid.frame;

/**
 * One column of a schema.
 *
 * @param added whether its stream gained it later, so that senders and saved batches may know nothing of it
 */
public record Field(String name, Type type, boolean nullable, boolean added) {
    public Field(String name, Type type, boolean nullable) {
        this(name, type, nullable, false);
    }
}
