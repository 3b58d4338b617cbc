/** Deciding which of two overlapping batches counts. */
package dev.braid.ingest.overlap;
