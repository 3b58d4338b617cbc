/** How the catalog's members form a cluster, agree on each version, spread it to every node, and choose the placer. */
package dev.braid.control.consensus;
