/** LATEST tables, which the trios that feed them keep as compacted logs. */
package dev.braid.replica.table;
