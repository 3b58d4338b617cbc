/** Units, timers and maxima over time. */
package dev.braid.overlay.time;
