package dev.braid.operators.join;

import dev.braid.operators.vector.KeyTable;

/** Finds the rows that another lookup does, and fetches them in its own way. */
abstract class LookupView implements Lookup {
    final Lookup source;

    LookupView(Lookup source) {
        this.source = source;
    }

    @Override
    public final boolean ready() {
        return source.ready();
    }

    @Override
    public final KeyTable keys() {
        return source.keys();
    }

    @Override
    public final int first(int key) {
        return source.first(key);
    }

    @Override
    public final int next(int row) {
        return source.next(row);
    }
}
