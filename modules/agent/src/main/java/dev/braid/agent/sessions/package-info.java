/** What each BGP session announces, in memory and across restarts. */
package dev.braid.agent.sessions;
