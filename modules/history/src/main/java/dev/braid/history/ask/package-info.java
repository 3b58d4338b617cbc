/** Answers a question. */
package dev.braid.history.ask;
