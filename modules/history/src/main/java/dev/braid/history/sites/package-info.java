/** Runs the parts of a question where the raw rows are, and brings their results back. */
package dev.braid.history.sites;
