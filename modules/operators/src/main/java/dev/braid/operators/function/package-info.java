/** Runs users' Java functions in processes of their own. See journal/function-processes.md. */
package dev.braid.operators.function;
