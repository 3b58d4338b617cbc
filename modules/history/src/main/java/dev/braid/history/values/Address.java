package dev.braid.history.values;

import dev.braid.frame.Net;
import dev.braid.frame.NetText;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** An {@code inet} or {@code cidr}: an address, with the length of its network. An IPv4 address in IPv6 form is read as IPv4. */
public record Address(Net host, int length) {
    private static final int MAPPING_BITS = 96;
    private static final Pattern LENGTH = Pattern.compile("0|[1-9][0-9]{0,2}");

    public static Address read(String text) {
        int slash = text.indexOf('/');
        Net host = NetText.address(slash < 0 ? text : text.substring(0, slash));
        if (slash >= 0 && !LENGTH.matcher(text.substring(slash + 1)).matches())
            throw new IllegalArgumentException(text);
        int length = slash < 0 ? host.length() : Integer.parseInt(text.substring(slash + 1));
        Net unmapped = host.unmapped();
        return new Address(unmapped, 0).withLength(unmapped.equals(host) ? length : length - MAPPING_BITS);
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

    /** Text that sorts as addresses do: by family, network, length, and then host. */
    String key() {
        Net network = network().host;
        return HexFormat.of()
                .formatHex(ByteBuffer.allocate(34)
                        .put((byte) (host.isV6() ? 6 : 4))
                        .putLong(network.high())
                        .putLong(network.low())
                        .put((byte) length)
                        .putLong(host.high())
                        .putLong(host.low())
                        .array());
    }
}
