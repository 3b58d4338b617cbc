package dev.braid.platform;

/**
 * What a node runs on.
 *
 * @param machine equal for the nodes that run under one kernel, in containers or not
 * @param cores how many the node may use
 * @param machineCores how many the machine has for all its nodes
 * @param isTrial whether the operator accepts that all nodes may share the machine
 */
public record Hardware(long machine, int cores, int machineCores, boolean isTrial) {
    public Hardware(long machine, int cores, int machineCores) {
        this(machine, cores, machineCores, false);
    }
}
