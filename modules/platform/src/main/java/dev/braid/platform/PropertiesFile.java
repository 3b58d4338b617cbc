package dev.braid.platform;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Settings that a user has written for another system's client. */
public final class PropertiesFile {
    private PropertiesFile() {}

    public static Properties read(@Nullable Path file) throws IOException {
        var settings = new Properties();
        // A byte-order mark would become a part of the first setting's name.
        if (file != null) settings.load(new StringReader(Files.readString(file).replace("\uFEFF", "")));
        return settings;
    }
}
