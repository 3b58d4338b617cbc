/** What a packet holds: chunks, their lanes and acknowledgements. */
package dev.braid.overlay.packet;
