/** What the files that the agent keeps beside its spool have in common. */
package dev.braid.agent.files;
