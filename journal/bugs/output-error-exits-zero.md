# Commands exited with 0 when their output couldn't be written

**Found by** an independent tester of the clients (a model): `braid run` and `braid agent --print` wrote to a full disk, and said nothing.

**Cause.** `PrintStream` and `PrintWriter` swallow errors. `braid run` did ask its writer, but that sat on `System.out`, which had already swallowed the error.

**Fix.** All commands write through `StandardOutput`, which remembers a failure. `Main` then prints its cause and exits with 2. `--print` also stops at once, or it would follow a live feed for ever.

**Test.** `OutputTest`, with `keygen` as a third command. All three cases fail without the fix.

**Cost.** A command whose reader leaves early, as `head` does, now also says so and exits with 2.

**Rerun.** In the tester's script, neither command reported success.
