/** How far apart nodes are. */
package dev.braid.overlay.geography;
