package dev.braid.gateway.access;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.cluster.TenantQuotas;
import dev.braid.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuotasTest {
    private static final Token ADMIN = Token.create(Role.ADMIN);

    private final World world = new World(1);
    private Quotas quotas;

    QuotasTest() {
        world.add(
                        "node",
                        "node:1",
                        platform -> quotas = new Quotas(platform.loop(), TenantQuotas.DEFAULT, platform.metrics()))
                .start();
    }

    @Test
    void workIsRefusedUntilItHasBeenEarnedAndOnlyToThatTenant() {
        for (Token token : List.of(tenant(1), ADMIN))
            quotas.charge(token, ofSeconds(30).toNanos());
        assertThatThrownBy(() -> quotas.request(tenant(1))).hasMessageEndingWith("try again in 120 s");
        quotas.connect(tenant(1)).release();
        quotas.request(tenant(2));
        quotas.request(ADMIN);

        world.runFor(ofSeconds(119));
        assertThatThrownBy(() -> quotas.request(tenant(1))).hasMessageEndingWith("try again in 1 s");
        world.runFor(ofSeconds(2));
        quotas.request(tenant(1));
    }

    @Test
    void questionsThatWereLetInAreStoppedOnceTheQuotaIsSpent() {
        var stopped = new ArrayList<Integer>();
        for (int number : List.of(1, 2)) quotas.stopWhenSpent(tenant(number), _ -> stopped.add(number));
        quotas.charge(tenant(1), ofSeconds(6).toNanos());
        assertThat(stopped).isEmpty();
        quotas.charge(tenant(1), ofSeconds(6).toNanos());
        assertThat(stopped).containsExactly(1);
    }

    @Test
    void aChangedQuotaOfWorkHoldsForWhatHasBeenUsed() {
        quotas.charge(tenant(1), ofSeconds(30).toNanos());
        quotas.use(new TenantQuotas(TenantQuotas.DEFAULT.rows(), TenantQuotas.DEFAULT.connections(), 60));
        quotas.request(tenant(1));
        quotas.use(TenantQuotas.DEFAULT);
        assertThatThrownBy(() -> quotas.request(tenant(1))).hasMessageEndingWith("try again in 120 s");
    }

    @Test
    void aQuestionMayTakeAMinutesQuota() {
        quotas.use(new TenantQuotas(TenantQuotas.DEFAULT.rows(), TenantQuotas.DEFAULT.connections(), 45));
        assertThat(quotas.longestQuestion(tenant(1))).hasSeconds(45);
        assertThat(quotas.longestQuestion(ADMIN)).isGreaterThan(ofSeconds(60));
    }

    @Test
    void aPlaceIsGivenBackOnce() {
        List<Quotas.Hold> places =
                Stream.generate(() -> quotas.request(tenant(1))).limit(8).toList();
        world.runFor(ofSeconds(200));
        places.getFirst().release();
        places.getFirst().release();
        quotas.request(tenant(1));
        assertThatThrownBy(() -> quotas.request(tenant(1))).hasMessageContaining("8 requests at once");
    }

    @Test
    void tenantsLeaveSessionsForEachOtherAndForAnalysts() {
        for (int session = 0; session < 50; session++) quotas.openSession(tenant(session / 5));
        assertThatThrownBy(() -> quotas.openSession(tenant(0))).hasMessageContaining("5 sessions");
        assertThatThrownBy(() -> quotas.openSession(tenant(10))).hasMessageContaining("no more sessions for tenants");
        quotas.openSession(ADMIN);
    }

    private static Token tenant(int number) {
        return Token.create(Role.READ).limitedTo(List.of(), "c" + number);
    }
}
