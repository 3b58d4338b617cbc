/** Reads and changes of keyed tables, and the one writer that puts a table's changes in order. */
package dev.braid.tables;
