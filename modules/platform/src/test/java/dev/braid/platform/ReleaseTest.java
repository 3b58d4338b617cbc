package dev.braid.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    @Test
    void theBuildAndTheChangelogNameThisVersion() {
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Release.VERSION + "</version>");
        assertThat(Path.of("../../CHANGELOG.md")).content().startsWith("# Changelog\n\n## " + Release.VERSION);
    }
}
