#!/usr/bin/env python3
"""The machine of the broker and the sink loses power, and with it the unsynced end of the sink's topic. The loss is made by shortening the log, which then ends between a window's
record and its commit marker. The sink must go on with no gap. With --control the log ends just after that marker."""
from rig import *

kafka = Kafka()
c = Cluster({"ams": 3}, TOTALS).form()
start = lambda: tool("sink.log", "sink", "q", "--nodes", c.urls(), "--brokers", kafka.address, "--topic", "t")
sink = start()
need(eventually(lambda: "Delivering" in text_of("sink.log"), 90), "nothing was delivered")
time.sleep(10)
kill(kafka.process)
kill(sink)
killed = this_window()
path, = glob.glob("kafka-data/t-0/*.log")
log, markers, at = open(path, "rb").read(), [], 0
while at < len(log):
    length, attributes = struct.unpack_from(">i9xh", log, at + 8)
    if attributes & 0x20:
        markers.append((at, at + 12 + length))
    at += 12 + length
need(len(markers) > 4, "too few windows were delivered")
os.truncate(path, markers[-4][CONTROL])
kafka.start()
sink = start()
goes_on = lambda: max(kafka.windows("t"), default=0) > killed + 5
restarted = not eventually(goes_on, 120, 3)
if restarted:
    kill(sink)
    start()
    eventually(goes_on, 80, 3)
print(*(line[:220] for line in text_of("sink.log").splitlines()[-8:]), sep="\n")
windows = need(kafka.windows("t"), "the broker did not return")
if restarted:
    bug(f"the sink did not go on; after its own restart, the newest window in the topic is {this_window() - windows[-1]} s old")
verdict(int(bool(faults_of(windows))), f"gaps or repeats in the topic: {faults_of(windows)}")
