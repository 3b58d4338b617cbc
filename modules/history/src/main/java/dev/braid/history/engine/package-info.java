/** The process that runs DuckDB. A node never loads these classes. */
package dev.braid.history.engine;
