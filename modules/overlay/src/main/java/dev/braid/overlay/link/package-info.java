/** A node's socket and its link to each peer. */
package dev.braid.overlay.link;
