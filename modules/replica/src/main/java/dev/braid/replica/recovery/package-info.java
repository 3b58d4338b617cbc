/** Getting a replica to the newest window, and giving the windows that it has skipped. */
package dev.braid.replica.recovery;
