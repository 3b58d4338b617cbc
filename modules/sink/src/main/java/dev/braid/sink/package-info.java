/** Delivers a query's windows to other systems, in order and once each. */
package dev.braid.sink;
