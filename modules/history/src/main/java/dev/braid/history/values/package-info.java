/** Values as PostgreSQL reads, writes and computes them, where the engine does otherwise. */
package dev.braid.history.values;
