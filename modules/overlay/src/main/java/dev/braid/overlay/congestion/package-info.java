/** Rate estimates for each bottleneck, and the pacer that serves them. */
package dev.braid.overlay.congestion;
