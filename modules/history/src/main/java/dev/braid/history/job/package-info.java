/** What a node asks of the engine's processes, and those processes as it sees them. */
package dev.braid.history.job;
