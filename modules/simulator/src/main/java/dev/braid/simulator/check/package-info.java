/** What is checked once a storm is over. */
package dev.braid.simulator.check;
