package dev.braid.platform;

import java.util.List;

/**
 * A node's data directory. Names are relative paths with {@code /}, and directories appear as needed. After a power
 * loss, any part of what was not synced may be missing.
 */
public interface Disk {
    /** Opens a file, and creates it if need be. */
    DiskFile open(String name);

    /** Like {@link DiskFile#read}, on any thread and without an open file. One that doesn't exist gives no bytes. */
    int read(String name, long position, byte[] buffer, int offset, int length);

    boolean exists(String name);

    /** Stands for when a file was created, which a copy of it doesn't share, though a snapshot of its volume does. 0 if unknown. */
    long birth(String name);

    /** The full names of the files under a directory, at any depth, sorted. */
    List<String> list(String directory);

    void delete(String name);

    /** Replaces {@code to} atomically. That is durable once the file has been synced under its new name. */
    void rename(String from, String to);

    long freeBytes();

    /** The same for a directory that holds a file. It may be a link to another volume. */
    long freeBytes(String directory);
}
