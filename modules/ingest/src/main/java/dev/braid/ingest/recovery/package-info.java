/** Bringing a member up to date after a start, and fencing off a dead one. */
package dev.braid.ingest.recovery;
