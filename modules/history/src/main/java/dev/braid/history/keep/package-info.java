/** Saves, packs, refills and expires the files. */
package dev.braid.history.keep;
