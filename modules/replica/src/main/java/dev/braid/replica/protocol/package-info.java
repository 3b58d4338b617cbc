/** What replicas ask and tell each other. */
package dev.braid.replica.protocol;
