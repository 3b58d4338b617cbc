/** Probes and consoles, which check each answer as it comes. */
package dev.braid.simulator.client;
