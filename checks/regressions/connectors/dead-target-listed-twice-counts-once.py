#!/usr/bin/env python3
"""`fping -l -Q 1` has a dead address twice, as from two names of one host, and its agent is then stopped. --control lists two dead addresses.
--old takes the agent from the built 0.5 in RELEASE_0_5."""
from rig.pings import *

own_network()
subprocess.run(["nft", "add table ip t; add chain ip t i { type filter hook input priority 0; }; add rule ip t i ip daddr 127.0.9.0/24 drop"], check=True)
home = need(os.environ.get("RELEASE_0_5"), "RELEASE_0_5 is not set") if "--old" in sys.argv else HOME
c = Cluster({"ams": 3}, SQL).form()
first = this_window()
agent = launch([home + "/bin/braid", "agent", "--format", "fping", "--to", c.urls(), "--spool", "spool"], "agent.log",
               {"BRAID_JAVA_OPTS": TOOL}, stdin=subprocess.PIPE)
need(eventually(lambda: "saved" in text_of("agent.log")), "the agent did not start")
subprocess.run(f"timeout 30.3 fping -A -l -p 500 -t 200 -Q 1 127.0.9.1 127.0.9.{1 + CONTROL} 2>&1 | tee fping.txt", shell=True, stdout=agent.stdin)
time.sleep(2)
kill(agent, signal.SIGTERM)
print(text_of("agent.log"))
real = need(sum(summaries(text_of("fping.txt"))), "fping sent nothing")
lost = sum(row["lost"] for event in c.windows("ams-1", "q", first, this_window()).values() for row in event["rows"])
# A loop of runs that end with their first report prints the same bytes, so refusing just the second lines, while running, is right too.
refused = 2 * lost == real and len(re.findall("skipped .*listed twice", text_of("agent.log"))) >= 5
verdict(int(lost != real and not refused), f"fping reported {real} lost pings, and the results have {lost}; the others were refused by name: {refused}")
