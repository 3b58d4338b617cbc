/** Aggregates a window's rows once for many site stages. See journal/one-scan.md. */
package dev.braid.operators.scan;
