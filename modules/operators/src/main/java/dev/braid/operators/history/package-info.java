/** The operators that keep the last few windows. */
package dev.braid.operators.history;
