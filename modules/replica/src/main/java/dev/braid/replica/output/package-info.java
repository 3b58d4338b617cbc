/** A partition's frames, and the streams that carry them. */
package dev.braid.replica.output;
