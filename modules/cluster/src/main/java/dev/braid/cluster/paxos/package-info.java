/** Single-decree agreement. */
package dev.braid.cluster.paxos;
