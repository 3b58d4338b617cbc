/** What the catalog's members agree on, and its form on disk and on the wire. */
package dev.braid.control.catalog;
