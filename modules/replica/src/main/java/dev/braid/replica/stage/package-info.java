/** One replica of a placed stage, from its start to its retirement. */
package dev.braid.replica.stage;
