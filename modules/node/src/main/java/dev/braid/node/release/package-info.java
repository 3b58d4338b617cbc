/** How a node's process gives way to one of another release. See journal/live-upgrades.md. */
package dev.braid.node.release;
