package dev.braid.cluster;

import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What may stand in the list of revoked tokens, which every reader sees: an id or a name, and never a token's text. */
public final class TokenNames {
    /** Starts every token. It carries the format's version, and lets secret scanners recognise one. */
    public static final String PREFIX = "braid1_";
    /** The name of the short-lived tokens that the operator's commands make from the secret. It can't be revoked. */
    public static final String COMMAND_LINE = "command-line";

    private static final Pattern NAME = Pattern.compile("[\\w.@-]{1,64}");
    /** A token's first 24 characters encode its id, which has 16 digits after a length. */
    private static final Pattern TOKEN = Pattern.compile(PREFIX + "([\\w-]{24})");

    private TokenNames() {}

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    /** What revokes all of a tenant's tokens. They are called so, unless they are given another name. */
    public static String ofTenant(String tenant) {
        if (isName(tenant) && !tenant.equals(COMMAND_LINE)) return tenant;
        return "tenant-" + UUID.nameUUIDFromBytes(tenant.getBytes(StandardCharsets.UTF_8));
    }

    /** The id of the token in this text, such as a pasted header; or the text itself, if it holds none. */
    public static String withoutSecret(String text) {
        Matcher token = TOKEN.matcher(text);
        if (!token.find()) return text;
        byte[] head = Base64.getUrlDecoder().decode(token.group(1));
        String id = new String(head, 1, 16, StandardCharsets.US_ASCII);
        return head[0] == 16 && id.matches("[0-9a-f]{16}") ? id : text;
    }

    /** A text with no token in it, nor a part of one. */
    public static String masked(String text) {
        return text.replaceAll(PREFIX + "[\\w-]+", PREFIX + "...");
    }

    /** Cleans a stored list. Release 0.2 kept any text that it was given, and a token's then revoked nothing. */
    public static List<String> idsAndNames(List<String> stored) {
        return stored.stream()
                .map(TokenNames::withoutSecret)
                .filter(TokenNames::isName)
                .distinct()
                .sorted()
                .toList();
    }
}
