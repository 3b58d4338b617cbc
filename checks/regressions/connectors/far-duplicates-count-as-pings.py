#!/usr/bin/env python3
"""A real `fping -l -D` pings one target, which answers each ping twice after 130 ms. No duplicate may give a row.
With --control it answers after 30 ms. No cluster is needed."""
import fcntl, re
from rig import *

own_network()
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
subprocess.run("ip address add 10.0.0.1/24 dev wire && ip link set wire up", shell=True, check=True)


def answer():
    packet = os.read(tun, 2000)
    if packet[0] == 0x45:
        checksum = int.from_bytes(packet[22:24], "big") + 0x800
        time.sleep(0.03 if CONTROL else 0.13)
        for _ in range(2):
            os.write(tun, packet[:12] + packet[16:20] + packet[12:16] + b"\0\0" + ((checksum & 0xFFFF) + (checksum >> 16)).to_bytes(2, "big") + packet[24:])


in_background(answer, 0)
printed = subprocess.run("timeout -s INT 5.6 fping -l -A -D 10.0.0.2 2>&1", shell=True, capture_output=True, text=True).stdout
asked = set(re.findall(r"\[\d+],", printed))
need(printed.count(" bytes, ") == 2 * len(asked) > 0, "fping did not print every reply: " + printed)
done = braid("agent", "--format", "fping", "--print", text=printed)
rows = need(len(done.stdout.splitlines()), done.stderr)
verdict(int(rows != len(asked)), f"{len(asked)} pings gave {rows} rows; the agent exited {done.returncode}")
