/** The checksums in history's files, and reads that give only bytes which have just matched them. */
package dev.braid.history.sums;
