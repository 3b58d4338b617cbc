/** Translates a question from PostgreSQL's SQL into the engine's, and refuses all that has not been compared with PostgreSQL. */
package dev.braid.history.dialect;
