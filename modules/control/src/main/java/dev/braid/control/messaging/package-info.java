/** Control's messages between nodes, and the groups in which a site's nodes watch each other. */
package dev.braid.control.messaging;
