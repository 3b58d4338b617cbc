/** The short path between the nodes of one site: encrypted TCP connections, with the overlay behind them. */
package dev.braid.ingest.transport;
