package dev.braid.wire;

/**
 * The numbers of what a release sends and stores. Releases with equal numbers run side by side and open each other's directories, so
 * any change to such bytes, or to their meaning, raises its number. {@code braid --version} prints them.
 *
 * @param protocol of all that nodes say to each other, with the frames, snapshots and rendered windows that they must agree on
 * @param encoding of plans, and of the frames and snapshots that those make
 * @param storage of the data directory, and of the plan that a stored text gets. Releases up to 0.4 had 1, 0.5 had 2, 0.6 had 3 and 0.7 had 4.
 */
public record Formats(int protocol, int encoding, int storage) {
    public static final int PROTOCOL = 7;
    public static final int ENCODING = 1;
    public static final int STORAGE = 5;

    public static final Formats OWN = new Formats(PROTOCOL, ENCODING, STORAGE);

    @Override
    public String toString() {
        return "protocol " + protocol + ", encoding " + encoding + ", storage " + storage;
    }
}
