/** Site stages, which a trio computes from its log on demand. */
package dev.braid.replica.site;
