#!/usr/bin/env python3
"""`fping -D -i 1` lists each of 30 targets twice, as a sorted list with two names for an address does. They answer after 30 to 31 ms, on a TUN device.
Each ping must give a row. With --control fping has no -D."""
import fcntl
from rig.pings import *

own_network()
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
subprocess.run("ip address add 192.0.2.254/24 dev wire && ip link set wire up", shell=True, check=True)


def answer():
    ping = os.read(tun, 2000)
    if ping[0] == 0x45:
        checksum = sum(divmod(int.from_bytes(ping[22:24], "big") + 0x800, 0x10000))
        reply = ping[:12] + ping[16:20] + ping[12:16] + checksum.to_bytes(4, "big") + ping[24:]
        threading.Timer(random.uniform(0.030, 0.031), os.write, (tun, reply)).start()


in_background(answer, 0)
judge(f"fping -c 10 -A -i 1 {'' if CONTROL else '-D'} " + " ".join(f"192.0.2.{n // 2}" for n in range(2, 62)), lambda printed: sum(summaries(printed)))
