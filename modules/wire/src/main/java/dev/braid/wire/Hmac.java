package dev.braid.wire;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs with a secret, and derives keys from one. */
public final class Hmac {
    private final Mac mac;

    /** Setting a key up costs more than a short message does. */
    public Hmac(byte[] key) {
        try {
            mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(key, "HmacSHA256"));
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException("every JDK has HMAC-SHA256", impossible);
        }
    }

    public static byte[] sha256(byte[] key, byte[] message) {
        return new Hmac(key).of(message);
    }

    public synchronized byte[] of(byte[] message) {
        return mac.doFinal(message);
    }
}
