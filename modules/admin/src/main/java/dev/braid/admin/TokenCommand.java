package dev.braid.admin;

import dev.braid.cluster.ClusterFile;
import dev.braid.cluster.TokenNames;
import dev.braid.gateway.access.Role;
import dev.braid.gateway.access.Token;
import dev.braid.gateway.access.Tokens;
import dev.braid.platform.Tool;
import dev.braid.wire.MalformedException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code braid token}. */
@Command(name = "token", description = "Prints a bearer token. It needs only the cluster file and its secret.")
public final class TokenCommand implements Tool {

    private static final Pattern LIFETIME = Pattern.compile("([1-9]\\d{0,5})([smhd])");

    /** U+FFFD stands for any letter that the terminal's encoding has lost. */
    private static final Pattern TENANT = Pattern.compile("[^\\p{Cc}\\uFFFD]{1,200}");

    @Mixin
    ClusterOption clusterFile;

    @Option(names = "--role", required = true, description = "One of: ${COMPLETION-CANDIDATES}.")
    Role role;

    @Option(names = "--name", description = "Whose it is. Revoking a name revokes all its tokens.")
    @Nullable
    String name;

    @Option(
            names = "--site",
            paramLabel = "SITE[,SITE...]",
            description = "Only to send or export these sites' batches.")
    List<String> siteLists = new ArrayList<>();

    @Option(
            names = "--stream",
            paramLabel = "STREAM[,STREAM...]",
            description = "Only to send or export these streams' batches.")
    List<String> streamLists = new ArrayList<>();

    @Option(names = "--tenant", description = "Only for the rows that have this text in their tenant_column.")
    @Nullable
    String tenant;

    @Option(
            names = "--expires",
            paramLabel = "WHEN",
            description = "Such as 90d, 12h or 2027-12-31. By default, never.")
    @Nullable
    String expires;

    @Override
    public Integer call() throws IOException {
        List<String> sites = namesIn(siteLists, "--site"), streams = namesIn(streamLists, "--stream");
        ClusterFile cluster = clusterFile.read();
        if (TokenNames.COMMAND_LINE.equals(name))
            throw new MalformedException("the name " + name + " is kept for these commands' own tokens");
        if (name != null && !TokenNames.isName(name))
            throw new MalformedException("--name takes up to 64 letters, digits and the signs . _ @ -");
        if (!sites.isEmpty() && role.includes(Role.ANALYST))
            throw new MalformedException("--site is for the roles ingest and read: queries concern all sites");
        if (!streams.isEmpty() && role.includes(Role.ANALYST))
            throw new MalformedException("--stream is for the roles ingest and read: queries concern all streams");
        if (tenant != null) checkTenant(tenant, !sites.isEmpty() || !streams.isEmpty());
        for (String site : sites)
            if (cluster.topology().findSite(site) == null)
                throw new MalformedException(clusterFile.path + " has no site named " + site);
        long expiresMillis = expires == null
                ? Token.NEVER
                : parseExpiry(expires, Instant.now()).toEpochMilli();
        Token token = Token.create(name == null ? defaultName() : name, role, sites, expiresMillis)
                .limitedTo(streams, tenant);
        System.out.println(new Tokens(cluster.secrets()).sign(token));
        if (name != null) System.err.println("The token's id is " + token.id() + ".");
        if (tenant != null && !tenant.equals(TokenNames.ofTenant(tenant)))
            System.err.println("To revoke it, use the name " + TokenNames.ofTenant(tenant) + ".");
        return 0;
    }

    /** A script's unset variable must not give a token with no limit. */
    private static List<String> namesIn(List<String> lists, String option) {
        List<String> names =
                lists.stream().flatMap(list -> Stream.of(list.split(",", -1))).toList();
        if (names.stream().anyMatch(String::isBlank))
            throw new MalformedException(option + " takes names with commas between them, and none may be empty");
        return names;
    }

    private void checkTenant(String given, boolean isForBatches) {
        if (role != Role.READ && role != Role.ANALYST)
            throw new MalformedException("--tenant is for the roles read and analyst");
        if (isForBatches)
            throw new MalformedException("a tenant can't send or export batches, so leave out --site and --stream");
        if (!TENANT.matcher(given).matches())
            throw new MalformedException("--tenant takes 1 to 200 characters of UTF-8, and no control characters");
    }

    /** So that one revocation ends all of a tenant's tokens, and nobody else's. */
    private String defaultName() {
        if (tenant == null) return role.toString();
        for (Role staffs : Role.values())
            if (staffs.toString().equals(tenant))
                throw new MalformedException(
                        "give this tenant's tokens a --name, or revoking " + tenant + " would end the staff's too");
        return TokenNames.ofTenant(tenant);
    }

    static Instant parseExpiry(String text, Instant now) {
        var lifetime = LIFETIME.matcher(text);
        if (lifetime.matches()) return now.plus(Duration.parse((text.endsWith("d") ? "P" : "PT") + text));
        try {
            Instant time = text.contains("T")
                    ? Instant.parse(text)
                    : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
            if (time.isBefore(now)) throw new MalformedException("--expires " + text + " is in the past");
            return time;
        } catch (DateTimeParseException _) {
            throw new MalformedException(
                    "--expires takes a lifetime such as 90d, 12h or 30m, or a date such as 2027-12-31");
        }
    }
}
