/** The member that runs the cluster: it repairs, splits and moves replicas, and makes every change to the catalog. */
package dev.braid.control.placer;
