package dev.braid.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TokenCommandTest {
    private static final Instant NOW = Instant.parse("2027-01-05T12:00:00Z");

    @Test
    void anEmptyListOfStreamsOrSitesIsNoTokenForAll() {
        for (String option : List.of("--stream", "--site"))
            for (String names : List.of(",", "", "a,"))
                assertThatThrownBy(
                                () -> CommandLine.populateCommand(new TokenCommand(), "--role", "READ", option, names)
                                        .call())
                        .hasMessageContaining(option + " takes names");
    }

    @Test
    void anExpiryIsALifetimeOrADate() {
        assertThat(TokenCommand.parseExpiry("90m", NOW)).isEqualTo("2027-01-05T13:30:00Z");
        assertThat(TokenCommand.parseExpiry("2d", NOW)).isEqualTo("2027-01-07T12:00:00Z");
        assertThat(TokenCommand.parseExpiry("2027-12-31", NOW)).isEqualTo("2027-12-31T00:00:00Z");
        assertThatThrownBy(() -> TokenCommand.parseExpiry("2026-12-31", NOW)).hasMessageContaining("past");
        assertThatThrownBy(() -> TokenCommand.parseExpiry("soon", NOW)).hasMessageContaining("90d");
    }
}
