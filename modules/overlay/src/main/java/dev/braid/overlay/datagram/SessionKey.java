package dev.braid.overlay.datagram;

import dev.braid.wire.Hmac;
import dev.braid.wire.WireWriter;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-256-GCM under the key of one sender's session. Each key has its own cipher, so that it is expanded only once. */
final class SessionKey {
    static final int TAG_BYTES = 16;

    private final SecretKeySpec key;
    private final Cipher cipher;
    private final byte[] nonce = new byte[12];

    SessionKey(byte[] secret, int sender, long session) {
        try {
            byte[] purpose = new WireWriter()
                    .text("braid datagram")
                    .i32(sender)
                    .i64(session)
                    .toBytes();
            key = new SecretKeySpec(Hmac.sha256(secret, purpose), "AES");
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Encrypts the body to follow the header that the datagram already holds, and returns the whole length. */
    int seal(long number, byte[] datagram, int headerBytes, WireWriter body) {
        try {
            begin(Cipher.ENCRYPT_MODE, number, datagram, 0, headerBytes);
            return headerBytes + cipher.doFinal(body.array(), 0, body.size(), datagram, headerBytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the length of the body, or -1 if the datagram was not sealed with this key. */
    int open(long number, byte[] datagram, int offset, int headerBytes, int length, byte[] body) {
        try {
            begin(Cipher.DECRYPT_MODE, number, datagram, offset, headerBytes);
            return cipher.doFinal(datagram, offset + headerBytes, length - headerBytes, body, 0);
        } catch (AEADBadTagException e) {
            return -1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private void begin(int mode, long number, byte[] datagram, int offset, int headerBytes)
            throws GeneralSecurityException {
        for (int i = 0; i < Long.BYTES; i++) nonce[i] = (byte) (number >>> (8 * i));
        cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, nonce));
        cipher.updateAAD(datagram, offset, headerBytes);
    }
}
