/** Joins: the indexes of right sides, and the operators that probe them. */
package dev.braid.operators.join;
