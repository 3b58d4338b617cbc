/** How each node's health reaches the placer, and what the placer makes of it. */
package dev.braid.control.health;
