/** The one step that converts an earlier release's data, before a node starts on it. See journal/upgrade-step.md. */
package dev.braid.upgrade;
