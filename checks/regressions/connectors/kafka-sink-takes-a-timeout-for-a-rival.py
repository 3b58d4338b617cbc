#!/usr/bin/env python3
"""The only sink of a topic has transaction.timeout.ms=10000. Its link to the broker fails for 30 s, just as it commits a window.
The broker has the transaction protocol of Kafka 3. The sink must go on with no gap. With --control the link fails for 3 s."""
import contextlib
from rig import *

END_TRANSACTION = 26


class FailingLink(Link):
    """Once armed, it is cut in place of passing a commit on."""
    armed = False

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.armed and sink.getpeername()[1] == kafka.port and data[4:6] == struct.pack(">h", END_TRANSACTION):
                    self.armed = False
                    return self.cut()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


kafka = Kafka()
kill(kafka.process)
link = FailingLink([kafka.port])
front = link.urls[0].removeprefix("http://")
open("broker.properties", "a").write(f"\nadvertised.listeners=PLAINTEXT://{front}\n")
shutil.rmtree("kafka-data")
subprocess.run(java("kafka.tools.StorageTool", kafka.lib + "/*")
               + "format --cluster-id=5L6g3nShT-eMCtK--X86sw -c broker.properties --feature transaction.version=0".split(), check=True, capture_output=True)
kafka.start()
open("client.properties", "w").write("transaction.timeout.ms=10000\n")
c = Cluster({"ams": 3}, TOTALS).form()
sink = tool("sink.log", "sink", "q", "--nodes", c.urls(), "--brokers", front, "--topic", "t", "--kafka-settings", "client.properties")
need(eventually(lambda: "Delivering" in text_of("sink.log"), 90), "nothing was delivered")
time.sleep(5)
link.armed = True
need(eventually(lambda: not link.up, 20), "the sink committed nothing")
time.sleep(3 if CONTROL else 30)
link.heal()
healed = this_window()
eventually(lambda: sink.poll() is not None or max(kafka.windows("t"), default=0) > healed, 90, 2)
said = text_of("sink.log").splitlines()
print(*(line[:260] for line in said[-6:]), sep="\n")
if sink.poll() is not None:
    bug(f"the only sink exited {sink.returncode}: {said[-1]}")
windows = kafka.windows("t")
need(windows and windows[-1] > healed, "the sink did not go on")
verdict(int(bool(faults_of(windows))), f"gaps or repeats in the topic: {faults_of(windows)}")
