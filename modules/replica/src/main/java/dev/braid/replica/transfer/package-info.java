/** Copying state between nodes: to a new replica, to new slices, or to the next version of a query. */
package dev.braid.replica.transfer;
