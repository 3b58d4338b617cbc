package dev.braid.control.catalog;

/** No node of a site has been heard since a time. Nobody is left there to tell a new placer so. */
public record SiteSilence(String site, long sinceMillis) {}
