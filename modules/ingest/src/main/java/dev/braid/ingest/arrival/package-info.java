/** Gives each late batch one window of arrival, which is the same at every member. */
package dev.braid.ingest.arrival;
