/** The running operators that keep nothing between windows, and what all operators have in common. */
package dev.braid.operators.node;
