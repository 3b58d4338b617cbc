package dev.braid.simulator.cluster;

import dev.braid.sql.CachingPlanner;

/** Planning costs more than a whole simulated run, so runs share one of these. */
public final class RememberingPlanner extends CachingPlanner {}
