package dev.braid.cluster;

/**
 * What each tenant's tokens may take of a node.
 *
 * @param rows in each table. A query may work on each in every window, while all tenants wait: up to 20 µs for a rule that is met.
 * @param connections event streams and PostgreSQL sessions
 * @param workSeconds in each minute
 */
public record TenantQuotas(int rows, int connections, double workSeconds) {
    public static final TenantQuotas DEFAULT = new TenantQuotas(2_000, 100, 10);

    static TenantQuotas read(Setting section) {
        section.allowing("rows", "connections", "work_seconds");
        return new TenantQuotas(
                section.find("rows") instanceof Setting rows ? (int) rows.number(0, 1_000_000) : DEFAULT.rows,
                section.find("connections") instanceof Setting open
                        ? (int) open.number(1, 100_000)
                        : DEFAULT.connections,
                section.find("work_seconds") instanceof Setting work ? work.number(0.1, 600) : DEFAULT.workSeconds);
    }
}
