package dev.braid.cluster;

import com.fasterxml.jackson.annotation.JsonValue;

/** A node's name, which is its identity for life. */
public record NodeId(@JsonValue String name) implements Comparable<NodeId> {
    /** Stands for the name in packets. A topology refuses two names with one code. */
    public int code() {
        return name.hashCode();
    }

    @Override
    public int compareTo(NodeId other) {
        return name.compareTo(other.name);
    }

    @Override
    public String toString() {
        return name;
    }
}
