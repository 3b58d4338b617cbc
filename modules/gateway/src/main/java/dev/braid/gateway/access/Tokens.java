package dev.braid.gateway.access;

import dev.braid.cluster.TokenNames;
import dev.braid.wire.Hmac;
import dev.braid.wire.WireReader;
import dev.braid.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Signs and verifies bearer tokens, offline, under keys derived from the cluster's secrets. Immutable. */
public final class Tokens {

    private static final int SIGNATURE_BYTES = 32, PROOF_BYTES = 12;

    /** Release 0.4 would overlook a token's streams and tenant, so those that have any are signed with keys that it doesn't know. */
    private static final List<String> PURPOSES = List.of("braid bearer token 1", "braid bearer token 2");

    private final List<byte[]> keys;

    /** Each loop signs every receipt, and must not wait for another. */
    @SuppressWarnings("ThreadLocalUsage") // The secrets change only with the cluster file.
    private final ThreadLocal<List<Hmac>> proofKeys;

    /** The first secret signs, and any of them verifies. */
    public Tokens(List<byte[]> secrets) {
        proofKeys = ThreadLocal.withInitial(() -> secrets.stream()
                .map(secret -> new Hmac(Hmac.sha256(secret, "braid proof 1".getBytes(StandardCharsets.US_ASCII))))
                .toList());
        keys = secrets.stream()
                .flatMap(secret -> PURPOSES.stream()
                        .map(purpose -> Hmac.sha256(secret, purpose.getBytes(StandardCharsets.US_ASCII))))
                .toList();
    }

    public String sign(Token token) {
        return sign(token, keys.get(hasNewerLimits(token) ? 1 : 0));
    }

    private static boolean hasNewerLimits(Token token) {
        return token.tenant() != null || !token.streams().isEmpty();
    }

    /** Signs with the key of a token that has been verified, so that what is derived from it ends with that key. */
    public String signLike(String verified, Token token) {
        return sign(token, Objects.requireNonNull(keyOf(decode(verified))));
    }

    private static String sign(Token token, byte[] key) {
        var out = new WireWriter()
                .text(token.id())
                .text(token.name())
                .u8(token.role().ordinal())
                .list(token.sites(), WireWriter::text)
                .i64(token.expiresMillis())
                .bool(token.session());
        if (hasNewerLimits(token)) out.list(token.streams(), WireWriter::text);
        if (token.tenant() instanceof String tenant) out.text(tenant);
        out.raw(Hmac.sha256(key, out.toBytes()));
        return TokenNames.PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
    }

    /** Null unless one of the secrets signed it. Expiry and revocation are the caller's to check. */
    public @Nullable Token verify(String text) {
        byte[] bytes = decode(text);
        if (keyOf(bytes) == null) return null;
        var in = new WireReader(bytes, 0, bytes.length - SIGNATURE_BYTES);
        var token = new Token(
                in.text(),
                in.text(),
                in.oneOf(Role.values()),
                in.list(WireReader::text),
                List.of(),
                null,
                in.i64(),
                in.bool());
        if (in.remaining() == 0) return token;
        return token.limitedTo(in.list(WireReader::text), in.remaining() == 0 ? null : in.text());
    }

    /** Adds a short signature to what a client is to hand back. */
    public byte[] prove(WireWriter claim) {
        return claim.raw(proofKeys.get().getFirst().of(claim.toBytes()), 0, PROOF_BYTES)
                .toBytes();
    }

    /** The claim, if a text is what {@link #prove} made of it, in Base64. */
    public @Nullable WireReader proven(String text) {
        byte[] bytes = fromBase64(text);
        if (bytes.length <= PROOF_BYTES) return null;
        byte[] claim = Arrays.copyOf(bytes, bytes.length - PROOF_BYTES);
        byte[] proof = Arrays.copyOfRange(bytes, claim.length, bytes.length);
        for (Hmac key : proofKeys.get())
            if (MessageDigest.isEqual(Arrays.copyOf(key.of(claim), PROOF_BYTES), proof)) return new WireReader(claim);
        return null;
    }

    private byte @Nullable [] keyOf(byte[] bytes) {
        if (bytes.length <= SIGNATURE_BYTES) return null;
        byte[] claims = Arrays.copyOf(bytes, bytes.length - SIGNATURE_BYTES);
        byte[] signature = Arrays.copyOfRange(bytes, claims.length, bytes.length);
        for (byte[] key : keys) if (MessageDigest.isEqual(Hmac.sha256(key, claims), signature)) return key;
        return null;
    }

    private static byte[] decode(String text) {
        return text.startsWith(TokenNames.PREFIX)
                ? fromBase64(text.substring(TokenNames.PREFIX.length()))
                : new byte[0];
    }

    private static byte[] fromBase64(String text) {
        try {
            return Base64.getUrlDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            return new byte[0];
        }
    }
}
