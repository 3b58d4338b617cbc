/** Receives other programs' requests, once each across their repeats and the agent's restarts. */
package dev.braid.agent.push;
