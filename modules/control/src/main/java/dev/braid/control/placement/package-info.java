/** Where replicas should run. Pure functions of a snapshot, which run off the loop. */
package dev.braid.control.placement;
