/** The way from the loop that has read a batch to ingest, which is on the node's loop. */
package dev.braid.gateway.inlet;
