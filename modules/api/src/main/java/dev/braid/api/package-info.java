/** The operator's and analyst's requests under {@code /v1/}. */
package dev.braid.api;
