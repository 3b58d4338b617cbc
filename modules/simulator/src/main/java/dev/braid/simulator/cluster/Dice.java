package dev.braid.simulator.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws from lists. */
public record Dice(RandomGenerator random) {
    public <T> T one(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    public <T> List<T> some(List<T> items, int count) {
        var shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
