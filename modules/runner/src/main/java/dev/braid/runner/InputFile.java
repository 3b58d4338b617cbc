package dev.braid.runner;

import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An {@code --input}: a file of a stream, and where its rows come from unless they say so themselves. */
record InputFile(String stream, String region, @Nullable String site, String path) {
    static final String SYNTAX = "STREAM[@REGION[/SITE]]=FILE";
    private static final String UNNAMED = "local";
    private static final Pattern PARTS = Pattern.compile("(\\w+)(?:@([^/=]+)(?:/([^/=]+))?)?=(.+)");

    static InputFile parse(String argument) {
        Matcher parts = PARTS.matcher(argument);
        if (!parts.matches()) throw new MalformedException("--input takes " + SYNTAX + ", not " + argument);
        String region = Objects.requireNonNullElse(parts.group(2), UNNAMED);
        return new InputFile(parts.group(1), region, parts.group(3), parts.group(4));
    }

    boolean isStandardInput() {
        return path.equals("-");
    }

    /** The file, or a directory's files in order. */
    List<Path> parts() throws IOException {
        Path named = Path.of(path);
        if (isStandardInput()) return List.of();
        if (!Files.isDirectory(named)) return List.of(named);
        try (Stream<Path> entries = Files.list(named)) {
            return entries.filter(entry ->
                            Files.isRegularFile(entry) && !entry.toFile().isHidden())
                    .sorted()
                    .toList();
        }
    }

    /** Where a row or batch is from, given what it says of that itself. */
    Timeline.Feed feed(@Nullable String ownRegion, @Nullable String ownSite) {
        String inRegion = Objects.requireNonNullElse(ownRegion, region);
        String atSite = ownSite != null ? ownSite : Objects.requireNonNullElse(site, inRegion);
        return new Timeline.Feed(stream, inRegion, atSite);
    }
}
