/** How history's threads reach the node's loop and other nodes. */
package dev.braid.history.link;
