/** Keeps the raw rows of a node's trios as Parquet. */
package dev.braid.history.rows;
