/** What the placer does about queries' versions: replacing, sharing, pausing and stopping them, and changing their sites. */
package dev.braid.control.lifecycle;
