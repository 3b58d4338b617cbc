# A Java function can crash its node, or keep a thread

**Found by** reading the manual's own limits. `isolation/function-halts-or-spins` is expected to fail: three threads went on spinning after their query had stopped, and `Runtime.halt` ended two nodes.

**Cause.** Functions run in the node's JVM. That has no hook for `halt` or for native code, can't end a thread, and can't say whose its objects are. [`System.exit` has one](function-exits.md).

**The attempt.** [A sketch](../../experiments/function-processes.patch) sends each chunk's calls to another JVM, and kills that if it hangs. The script then held, so a fix is possible.

It is not shipped, because it changed a sound function's answers. One that scales its argument by a property from `BRAID_JAVA_OPTS` gave a sum of 100,000 for 1,000,000, with no error.
Passing the node's options on would also repeat its heap's size, its ports and its logs, so they would have to be sorted, or functions given options of their own.
Each process also took 75 MB outside the node's budget, and there is one for each call under way, with its own copy of whatever the function loads. That needs a design and an upgrade step, for which we had no time.

**Since 0.7** the script holds: [functions run in processes of their own](../function-processes.md).
