/**
 * Lets the placer know how far a node had come after it has died, with no trust in its disk. A node pledges to its site
 * mates that it will pass on no window at or above a ceiling, and raises a ceiling only once a mate has noted that.
 */
package dev.braid.control.witness;
