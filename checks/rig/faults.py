"""What can go wrong with a cluster's machines. Cuts need own_network(), and disks need root too."""
import fcntl, glob, os, shutil, signal, struct, subprocess

from .script import WORK, eventually, need


class Faults:
    def kill(self, *nodes):
        going = [self.processes.pop(node) for node in nodes]
        for process in going:
            process.kill()
        for process in going:
            process.wait()

    def pause(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGSTOP)

    def resume(self, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal.SIGCONT)

    def wipe(self, *nodes):
        for node in nodes:
            shutil.rmtree(self.data(node), ignore_errors=True)

    def clock(self, node, seconds):
        """Offsets the node's wall clock, with libfaketime. Call it once before the node starts, and then at any time."""
        path = f"{WORK}/{node}.clock"
        open(path + ".new", "w").write(f"{seconds:+d}\n")
        os.rename(path + ".new", path)
        self.environment[node] = {"LD_PRELOAD": need(glob.glob("/usr/lib/*/faketime/libfaketime.so.1"), "libfaketime is not installed")[0],
                                  "FAKETIME_TIMESTAMP_FILE": path, "FAKETIME_CACHE_DURATION": "1",
                                  "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}

    def real_disks(self):
        """Gives each node an ext4 file system of its own, which can lose what was not synced."""
        for node in self.nodes:
            subprocess.run(f"truncate -s 2G {node}.img && mkfs.ext4 -q {node}.img && mkdir {node} && mount -o loop {node}.img {node}", shell=True, check=True)

    def fail_disk(self, node):
        """EXT4_IOC_SHUTDOWN with no flush: unsynced writes are gone, and every later write or sync fails."""
        disk = os.open(node, os.O_RDONLY)
        fcntl.ioctl(disk, 0x8004587D, struct.pack("I", 2))
        os.close(disk)

    def remount(self, node):
        # A node's SQL engines outlive it for a moment.
        need(eventually(lambda: subprocess.run(["umount", node], capture_output=True).returncode == 0, 30), f"the disk of {node} stays in use")
        subprocess.run(f"mount -o loop {node}.img {node}", shell=True, check=True)

    def lose_power(self, nodes):
        for node in nodes:
            self.pause(node)
        for node in nodes:
            self.fail_disk(node)
        for node in nodes:
            self.kill(node)
            self.remount(node)

    def peer_ports(self, nodes):
        return "{" + ",".join(str(self.ports[n] + 1) for n in nodes) + "}"

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def cut(self, some, others=None, both=True):
        a, b = self.peer_ports(some), self.peer_ports(others or [n for n in self.nodes if n not in some])
        self.nft("table ip cut { chain c { type filter hook output priority -400;\n" + f"udp sport {a} udp dport {b} drop\n"
                 + f"udp sport {b} udp dport {a} drop\n" * both + "}\n}\n")

    def unplug(self, nodes, http=True, peers=True):
        """Drops the nodes' traffic in both directions, TCP too. Needs by_group, which tells the nodes' sockets apart."""
        ports = "{" + ",".join(str(self.ports[n] + k) for n in nodes for k in [0] * http + [1] * peers) + "}"
        dialled = "".join(f"meta skgid {self.ports[n]} tcp dport {self.peer_ports(self.nodes)} meta mark set 7\n" for n in nodes) * peers
        self.nft("table ip cut { chain o { type filter hook output priority -400;\n" + dialled + "}\nchain i { type filter hook input priority -400;\n"
                 + f"meta mark 7 drop\nth sport {ports} drop\nth dport {ports} drop\n" + "}\n}\n")

    def heal(self):
        self.nft("table ip cut {}\ndelete table ip cut\n")

    def wide_area(self, millis=40):
        """Datagrams between sites pass through a process that delays them."""
        subprocess.run(["cc", "-O2", "-o", "delay", os.path.dirname(__file__) + "/delay.c"], check=True)
        self.delay = subprocess.Popen(["./delay", str(millis), *(str(p + 1) for p in self.ports.values())], stdin=subprocess.PIPE)
        self.nft("table ip wan { chain c { type filter hook output priority -350;\n" + "".join(
            f"udp sport {self.peer_ports([o for o in self.nodes if o not in mates])} udp dport {self.ports[n] + 1} udp dport set {self.ports[n] + 401}\n"
            for mates in self.at.values() for n in mates) + "}\n}\n")
