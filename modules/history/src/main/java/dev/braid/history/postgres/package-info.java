/** PostgreSQL's protocol. */
package dev.braid.history.postgres;
