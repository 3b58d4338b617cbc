#!/usr/bin/env python3
"""A StreamWriter's listener throws an AssertionError, once. `add` or `close` must report that, and the writer's end must reach the site.
--control throws a RuntimeException."""
from rig import *

c = Cluster({"ams": 3}, TOTALS).form()
open("Writer.java", "w").write("""import dev.braid.client.*; import dev.braid.frame.*;
void main(String[] a) {
  var schema = Schema.parse("ts TIMESTAMP NOT NULL, v BIGINT, t VARCHAR");
  var sender = new BatchSender(Nodes.of(System.getenv("BRAID_TOKEN"), a[0].split(",")), "ams", "s", schema);
  var thrown = new AtomicBoolean();
  try (var writer = new StreamWriter(sender, "p", schema, Path.of("spool"), (batch, receipt) -> {
      if (receipt.saved() > 0 && !thrown.getAndSet(true)) throw new %s("my own mistake"); })) {
    for (long v = 0; v < 30; v++, Thread.sleep(100)) writer.add(v, "");
  } catch (Exception e) { IO.println(e); } }""" % ("RuntimeException" if CONTROL else "AssertionError"))
done = subprocess.run(java("Writer.java", HOME + "/build/lib/*") + [c.urls()], capture_output=True, text=True)
need(done.returncode == 0, done.stderr)
flows = Console(c, "ams-1", "q").flows(15)
conclude(not (flows and "my own mistake" in done.stdout) and f"the program catches {done.stdout.strip()!r}, and results {'flow' if flows else 'stand still'} after its end")
