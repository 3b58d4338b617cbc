/** Reads a Kafka topic, once each record across restarts. */
package dev.braid.agent.kafka;
