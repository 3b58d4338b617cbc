/** Builds a stage's operators from its program, and drives them through windows. */
package dev.braid.operators.run;
