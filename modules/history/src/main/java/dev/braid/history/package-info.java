/** Past results, and one-off SQL over them. It runs beside a node's loop, on threads of its own. */
package dev.braid.history;
