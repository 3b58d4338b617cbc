/** Which table each LATEST reads, and the baselines of the tables that trios can't keep. */
package dev.braid.control.table;
