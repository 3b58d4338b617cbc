/** Keeps a node's time through steps of the system's clock, restarts and reboots. */
package dev.braid.node.clock;
