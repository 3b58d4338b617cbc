package dev.braid.control.catalog;

import java.util.function.Function;

/** A stored state's named sections. Decoded values are shared with earlier versions wherever a section is unchanged. */
public interface Sections {
    <T> T read(String name, Function<byte[], T> decode);

    boolean has(String name);
}
