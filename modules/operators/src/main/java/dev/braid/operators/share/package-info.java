/** Makes one plan that does the work of several queries, and does what they have in common once. */
package dev.braid.operators.share;
