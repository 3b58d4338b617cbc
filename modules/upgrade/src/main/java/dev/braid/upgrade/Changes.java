package dev.braid.upgrade;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the step is to do. */
final class Changes {
    /** The new contents, by their names within the directory. */
    final SortedMap<String, byte[]> files = new TreeMap<>();

    /** For the operator. */
    final Set<String> notes = new LinkedHashSet<>();
}
