#!/usr/bin/env python3
"""A WindowReader starts at NEWEST while its link is cut. Ten seconds later it has no window, and must say that it is stale. --control starts at a number."""
from rig import *

c = Cluster({"ams": 3}, TOTALS).form()
link = Link(c.ports.values())
link.cut()
open("Console.java", "w").write("""import dev.braid.client.*;
void main(String[] a) throws Exception {
  try (var reader = new WindowReader(Nodes.of(System.getenv("BRAID_TOKEN"), a[0].split(",")), "q", %s)) {
    Thread.sleep(10_000);
    IO.println(reader.stale()); } }""" % (this_window() if CONTROL else "WindowReader.NEWEST"))
done = subprocess.run(java("Console.java", HOME + "/build/lib/*") + [",".join(link.urls)], capture_output=True, text=True)
need(done.returncode == 0, done.stderr)
conclude(done.stdout.strip() != "true" and "after 10 s with no node in reach, stale() is false")
