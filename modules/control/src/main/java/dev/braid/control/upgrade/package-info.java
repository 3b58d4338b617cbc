/** A node's part in an upgrade of the running cluster. */
package dev.braid.control.upgrade;
