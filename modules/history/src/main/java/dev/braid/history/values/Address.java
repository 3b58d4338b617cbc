package dev.braid.history.values;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import java.util.HexFormat;

/** An {@code inet} or {@code cidr}: an address, with the length of its network. An IPv4 address in IPv6 form is read as IPv4. */
public record Address(Net host, int length) {
    private static final int MAPPING_BITS = 96;
    private static final HexFormat HEX = HexFormat.of();

    public static Address read(String text) {
        int slash = text.indexOf('/');
        Net host = NetText.address(slash < 0 ? text : text.substring(0, slash));
        int length = slash < 0 ? host.length() : lengthAfter(slash, text);
        Net unmapped = host.unmapped();
        return new Address(unmapped, 0).withLength(unmapped.equals(host) ? length : length - MAPPING_BITS);
    }

    private static int lengthAfter(int slash, String text) {
        int digits = text.length() - slash - 1, length = 0;
        boolean isPlain = digits == 1 || (digits > 1 && digits <= 3 && text.charAt(slash + 1) != '0');
        for (int at = slash + 1; isPlain && at < text.length(); at++) {
            isPlain = text.charAt(at) >= '0' && text.charAt(at) <= '9';
            length = 10 * length + text.charAt(at) - '0';
        }
        if (!isPlain) throw new IllegalArgumentException(text);
        return length;
    }

    Address withLength(int bits) {
        if (bits < 0 || bits > host.length()) throw new IllegalArgumentException("no address has the length " + bits);
        return new Address(host, bits);
    }

    Address network() {
        Net prefix = host.truncate(length);
        return new Address(new Net(prefix.high(), prefix.low(), host.shape()), length);
    }

    Address requireNetwork() {
        if (!equals(network())) throw new IllegalArgumentException("bits are set past the length");
        return this;
    }

    boolean contains(Address other) {
        return host.truncate(length).contains(other.host.truncate(other.length));
    }

    /** As windows and files have it. */
    public String plain(boolean alwaysWithLength) {
        return NetText.formatAddress(host) + (alwaysWithLength || length < host.length() ? "/" + length : "");
    }

    /** PostgreSQL writes the end of an address as IPv4 if just its first 96 bits are zero. */
    static String respelled(String plain) {
        if (!plain.startsWith("::")) return plain;
        Net host = read(plain).host;
        if (!host.isV6() || host.high() != 0 || host.low() >>> 32 != 0 || host.low() >>> 16 == 0) return plain;
        return "::" + NetText.formatAddress(new Net(host.low() << 32, 0, 32))
                + (plain.contains("/") ? plain.substring(plain.indexOf('/')) : "");
    }

    /** Text that sorts as addresses do: by family, network, length, and then host. One of IPv4 is short enough for the engine to hold inline. */
    String key() {
        Net network = host.truncate(length);
        if (host.isV6())
            return "z" + HEX.toHexDigits(network.high()) + HEX.toHexDigits(network.low())
                    + HEX.toHexDigits((byte) length) + HEX.toHexDigits(host.high()) + HEX.toHexDigits(host.low());
        long first = network.high() >>> 32 << 4 | length >>> 2, second = (length & 3L) << 32 | host.high() >>> 32;
        var key = new char[12];
        for (int i = 0; i < 6; i++) {
            key[i] = (char) ('0' + (first >>> (30 - 6 * i) & 63));
            key[i + 6] = (char) ('0' + (second >>> (30 - 6 * i) & 63));
        }
        return new String(key);
    }
}
