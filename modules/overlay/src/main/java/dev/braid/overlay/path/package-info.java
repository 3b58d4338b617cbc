/** The paths to one peer: their states, and which carry what. */
package dev.braid.overlay.path;
