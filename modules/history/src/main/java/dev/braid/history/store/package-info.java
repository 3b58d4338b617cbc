/** A query's history as files. */
package dev.braid.history.store;
