/** What goes wrong in a storm. */
package dev.braid.simulator.fault;
