/** What an operator does meanwhile. */
package dev.braid.simulator.operator;
