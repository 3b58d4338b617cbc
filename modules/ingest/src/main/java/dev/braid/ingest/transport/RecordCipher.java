package dev.braid.ingest.transport;

import dev.braid.wire.Hmac;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-256-GCM for one direction of one connection. Records are numbered, so none can be replayed or left out. */
final class RecordCipher {
    static final int TAG_BYTES = 16;

    private final SecretKeySpec key;
    private final Cipher cipher;
    private final byte[] nonce = new byte[12];
    private long records;

    RecordCipher(byte[] secret, byte[] purpose) {
        key = new SecretKeySpec(Hmac.sha256(secret, purpose), "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the sealed length. */
    int seal(byte[] plain, int length, byte[] sealed) {
        return run(Cipher.ENCRYPT_MODE, plain, 0, length, sealed);
    }

    /** Returns the plain length, or -1 if this is not the next record under this key. */
    int open(byte[] sealed, int offset, int length, byte[] plain) {
        return length < TAG_BYTES ? -1 : run(Cipher.DECRYPT_MODE, sealed, offset, length, plain);
    }

    private int run(int mode, byte[] from, int offset, int length, byte[] to) {
        for (int i = 0; i < Long.BYTES; i++) nonce[i] = (byte) (records >>> (8 * i));
        records++;
        try {
            cipher.init(mode, key, new GCMParameterSpec(8 * TAG_BYTES, nonce));
            return cipher.doFinal(from, offset, length, to, 0);
        } catch (AEADBadTagException e) {
            return -1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
