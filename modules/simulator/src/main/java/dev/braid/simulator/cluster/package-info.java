/** The shipped members on virtual machines, and what every part of a run shares. */
package dev.braid.simulator.cluster;
