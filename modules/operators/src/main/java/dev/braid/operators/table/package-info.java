/** Tables: rows that stay from window to window, with indexes and derived tables that follow their changes. */
package dev.braid.operators.table;
