/** The operators that keep earlier windows: sliding windows and tables of latest rows. */
package dev.braid.operators.history;
