package dev.braid.history.postgres;

import dev.braid.frame.Type;
import dev.braid.history.job.ValueType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The types that a client's values can have, as PostgreSQL numbers and names them. */
enum ClientType {
    BOOL(16, 1000, "boolean", "bool"),
    INT2(21, 1005, "smallint", "int2"),
    INT4(23, 1007, "integer", "int", "int4"),
    INT8(20, 1016, "bigint", "int8"),
    OID(26, 1028, "oid"),
    FLOAT4(700, 1021, "real", "float4"),
    FLOAT8(701, 1022, "double precision", "double", "float", "float8"),
    NUMERIC(1700, 1231, "numeric", "decimal"),
    TEXT(25, 1009, "text"),
    VARCHAR(1043, 1015, "varchar", "character varying"),
    DATE(1082, 1182, "date"),
    TIMESTAMP(1114, 1115, "timestamp", "timestamp without time zone"),
    TIMESTAMPTZ(1184, 1185, "timestamptz", "timestamp with time zone"),
    INTERVAL(1186, 1187, "interval"),
    INET(869, 1041, "inet"),
    CIDR(650, 651, "cidr");

    final int oid;
    final int arrayOid;

    @SuppressWarnings("ImmutableEnumChecker")
    final List<String> names;

    ClientType(int oid, int arrayOid, String... names) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.names = List.of(names);
    }

    /** For an array, that of its items. */
    static @Nullable ClientType of(int oid) {
        return Arrays.stream(values())
                .filter(type -> type.oid == oid || type.arrayOid == oid)
                .findFirst()
                .orElse(null);
    }

    static ClientType of(ValueType type) {
        return valueOf(type.name());
    }

    static ClientType of(Type column) {
        return switch (column.kind()) {
            case BOOLEAN -> BOOL;
            case BIGINT -> INT8;
            case DOUBLE -> FLOAT8;
            case DECIMAL -> NUMERIC;
            case VARCHAR -> TEXT;
            case TIMESTAMP -> TIMESTAMPTZ;
            case INET -> INET;
            case CIDR -> CIDR;
        };
    }

    static @Nullable ClientType named(String name) {
        return Arrays.stream(values())
                .filter(type -> type.names.contains(name))
                .findFirst()
                .orElse(null);
    }
}
