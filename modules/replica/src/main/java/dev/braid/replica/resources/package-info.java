/** Sharing a node's memory and processors among queries. */
package dev.braid.replica.resources;
