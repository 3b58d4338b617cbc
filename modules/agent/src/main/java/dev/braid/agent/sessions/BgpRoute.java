package dev.braid.agent.sessions;

import dev.braid.frame.Net;

/** A session may announce several paths to a prefix, each under an identifier (RFC 7911). Otherwise that is empty. */
public record BgpRoute(Net prefix, String pathId) {}
