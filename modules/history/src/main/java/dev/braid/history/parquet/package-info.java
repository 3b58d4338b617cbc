/** Writes rows as Parquet, a column at a time. */
package dev.braid.history.parquet;
