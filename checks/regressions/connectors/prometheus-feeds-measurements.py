#!/usr/bin/python3
"""A real Prometheus and blackbox_exporter, with the manual's configuration, ping one address that answers and one that doesn't. Through a kill of the
agent and of a node, `measurements` must have just the pings that Prometheus has stored. Until the first kill none may be late. --control has no fault."""
import re
from rig.pushing import *

for program in "prometheus", "prometheus-blackbox-exporter":
    need(shutil.which(program), program + " is not installed")
own_network()
subprocess.run("ip link add void type veth peer name end && ip link set void up && ip link set end up && ip route add 192.0.2.0/24 dev void src 127.0.0.1"
               " && ip neigh add 192.0.2.8 lladdr 02:00:00:00:00:08 dev void && ip address add 192.0.2.7/32 dev lo", shell=True, check=True)
c = Cluster({"ams": 3}, open(HOME + "/examples/lanternet.sql").read(), ["measurements"]).form()
agent, first = Listening(c), this_window()
need(eventually(lambda: "listening" in open("agent.log").read()), "the agent doesn't listen")
open("token", "w").write(agent.token)
manual = open(HOME + "/docs/metrics.md").read()
open("prometheus.yml", "w").write(re.search(r"```yaml\n(.*?)```", manual, re.S)[1].replace("9201", str(agent.port)))
open("blackbox.yml", "w").write("modules: {icmp: {prober: icmp}}")
launch(["prometheus-blackbox-exporter", "--config.file=blackbox.yml", "--web.listen-address=127.0.0.1:9115"], "blackbox.log")
launch(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9090"], "prometheus.log")


def stored():
    question = urllib.parse.quote('probe_icmp_duration_seconds{phase="rtt"}[10m]')
    try:
        found = json.load(urllib.request.urlopen("http://127.0.0.1:9090/api/v1/query?query=" + question))["data"]["result"]
    except OSError:
        return {}
    return {each["metric"]["instance"]: [float(value) for _, value in each["values"]] for each in found}


need(eventually(lambda: len(stored().get("192.0.2.8", [])) > 5), "Prometheus has no pings")
calm = now() - 1500
if not CONTROL:
    kill(agent.process)
    time.sleep(6)
    agent.start()
    kill(c.processes["ams-3"])
time.sleep(8)
before = stored()
time.sleep(6)
rows, after, wrong = exported(c, first, "measurements"), stored(), []
for target in "192.0.2.7", "192.0.2.8":
    counted = lambda values: collections.Counter(max(1, int(value * 1e6 + 0.5 + 1e-9)) if value else None for value in values)
    ours = collections.Counter(row["rtt_us"] for row in rows if row["target"] == target)
    say(target, sum(ours.values()), "pings,", ours[None], "lost")
    if not counted(before[target]) <= ours <= counted(after[target]):
        wrong.append(f"{target} has {ours}, and Prometheus {counted(after[target])}")
need(all(before["192.0.2.7"]) and not any(before["192.0.2.8"]), "the wrong address answers")
conclude(wrong + ["rows were late with no fault"] * any(row["late"] and row["ts"] < calm - 1500 for row in rows))
