package dev.braid.operators.function;

import dev.braid.frame.Net;
import dev.braid.frame.Type;
import java.lang.constant.ClassDesc;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names one method. The descriptor is the JVM's. */
public record Signature(String className, String method, String descriptor) {
    private static final Map<String, Type> TYPES = Map.of(
            boolean.class.descriptorString(), Type.BOOLEAN,
            Boolean.class.descriptorString(), Type.BOOLEAN,
            long.class.descriptorString(), Type.BIGINT,
            Long.class.descriptorString(), Type.BIGINT,
            double.class.descriptorString(), Type.DOUBLE,
            Double.class.descriptorString(), Type.DOUBLE,
            String.class.descriptorString(), Type.VARCHAR,
            Net.class.descriptorString(), Type.CIDR);

    /** Null if no column holds it. */
    public static @Nullable Type typeOf(ClassDesc java) {
        return TYPES.get(java.descriptorString());
    }
}
