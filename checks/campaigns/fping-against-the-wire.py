#!/usr/bin/env python3
"""Draws real fping commands, and answers their pings on a TUN device with drawn delays, losses, duplicates and lost routes.
The rows of `braid agent --print` must be the pings that were on the wire, and those that fping couldn't send.
An interval report must be refused. It takes two minutes. SEED draws other runs, and RELEASE_0_6 adds that release's counts to each mismatch."""
import ctypes, fcntl, heapq, re, select
from concurrent.futures import ThreadPoolExecutor
from rig import *

own_network()
SEED, CASES, SECONDS = int(os.environ.get("SEED", 1)), int(os.environ.get("CASES", 120)), 16
ip = lambda words: subprocess.run(["ip", *words.split()], check=True)
Path = collections.namedtuple("Path", "delay loss duplicates")
paths, asked, answered = {}, collections.Counter(), collections.Counter()


def reply_to(packet):
    checksum = int.from_bytes(packet[22:24], "big") + 0x800
    return packet[:12] + packet[16:20] + packet[12:16] + b"\0\0" + ((checksum & 0xFFFF) + (checksum >> 16)).to_bytes(2, "big") + packet[24:]


def answer(tun):
    due, draw = [], random.Random(f"{SEED} {tun}")
    while True:
        if select.select([tun], [], [], max(0, due[0][0] - time.time()) if due else 1)[0]:
            packet = os.read(tun, 2000)
            target = socket.inet_ntoa(packet[16:20])
            if packet[0] == 0x45 and (path := paths.get(target)):
                asked[target] += 1
                if draw.random() >= path.loss:
                    answered[target] += 1
                    when = time.time() + path.delay * draw.uniform(1, 1.1)
                    for _ in range(1 + (draw.random() < path.duplicates)):
                        heapq.heappush(due, (when, reply_to(packet)))
        while due and due[0][0] <= time.time():
            os.write(tun, heapq.heappop(due)[1])


def open_wire():
    """Every fping reads all replies in its network, so each case's thread gets a network of its own."""
    need(ctypes.CDLL(None).unshare(0x40000000) == 0, "no network namespace")
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"wire", 0x1001))
    ip("address add 10.255.0.1/8 dev wire")
    ip("link set wire up txqueuelen 10000")
    spawn(answer, tun)


def drawn_loop(draw, block):
    """A shell loop of one command."""
    output = draw.choice(["", "-D", "-D", "-q", "-q -o", "-Q 2"])
    targets = [f"{block}.{n + 1}" for n in range(draw.choice([1, 2, 3, 5, 12, 150]))]
    duplicates = draw.choice([0, 0, 0.3]) if output == "-D" else 0
    for target in targets:
        paths[target] = Path(draw.choice([0.002, 0.03, 0.12]), draw.choice([0, 0, 0, 0.2, 0.6, 1]), duplicates)
    timing = draw.choice(["", "", "-p 500", "-p 300", "-p 2500", "-p 100 -t 500", "-p 200 -t 3000", "-t 2000", "-i 1"])
    count = draw.choice([1, 2, 3] + [5, 8] * (len(targets) < 100))
    start = draw.choice([f"fping -c {count}", f"fping -C {count}", f"timeout --foreground -s INT {draw.uniform(1, 14):.1f} fping -l"])
    listed = " ".join(targets) if len(targets) < 4 else f"-g {targets[0]} {targets[-1]}"
    return f"while ((SECONDS < {SECONDS})); do {start} -A {output} {timing} {draw.choice(['', '', '-s'])} {listed}; sleep 0.5; done"


def record(case):
    open_wire()
    draw = random.Random(f"{SEED} {case}")
    loops = [drawn_loop(draw, f"10.{case}.{n}") for n in range(draw.choice([1, 1, 2]))]
    time.sleep(draw.random() * 3)
    shell = subprocess.Popen(["bash", "-c", f"({' & '.join(loops)}; wait) 2>&1 | cat > {case}.txt"])
    has_outage = len(loops) == 1 and "-Q" not in loops[0] and draw.random() < 0.5
    if has_outage:
        for verb in "add", "delete":
            time.sleep(draw.uniform(1, 7))
            ip(f"route {verb} unreachable 10.{case}.0.0/16")
    shell.wait()
    return " & ".join(loops), has_outage


def read(case, home):
    done = braid("agent", "--format", "fping", "--print", text=text_of(f"{case}.txt"), home=home)
    rows = [json.loads(line) for line in done.stdout.splitlines()]
    return collections.Counter(row["target"] for row in rows), collections.Counter(row["target"] for row in rows if row.get("rtt_us") is not None), done


def check(case, command, has_outage):
    """SIGINT leaves the pings in flight uncounted, so such runs go by fping's own totals where those can be told from reports.
    On a busy machine an answer may come after its timeout, so fewer replies are no fault."""
    sent, replies, done = read(case, HOME)
    targets = [target for target in paths if target.startswith(f"10.{case}.")]
    printed = text_of(f"{case}.txt")
    if re.search(r"\[\d\d:\d\d:\d\d]", printed):
        return not done.returncode or any(sent[target] > asked[target] and not has_outage for target in targets)
    wrong = []
    for target in targets:
        loop = next(each for each in command.split(" & ") if target.rsplit(".", 1)[0] + "." in each)
        least = most = asked[target]
        if not paths[target].duplicates:
            totals = re.findall(rf"^{re.escape(target)} +: (?:xmt/rcv/%\w+ = (\d+).*|([-\d. ]+))$", printed, re.M)
            least = most = sum(int(count) if count else len(times.split()) for count, times in totals)
        elif has_outage:
            least, most = answered[target] * 0.7 - 2, 10**6
        elif "fping -l" in loop:
            least = answered[target] * 0.7 - 2
        if not least <= sent[target] <= most or replies[target] > answered[target]:
            wrong.append((target, f"{least}..{most}/{answered[target]}", f"{sent[target]}/{replies[target]}"))
    if wrong or done.returncode:
        say(case, command, "with an outage" * has_outage, "\n    exit", done.returncode, done.stderr[:170], "\n   ", len(wrong), "wrong (target, real, rows):", wrong[:3])
        if old := os.environ.get("RELEASE_0_6"):
            sent, replies, then = read(case, old)
            say("    0.6 exits", then.returncode, [f"{sent[target]}/{replies[target]}" for target, *_ in wrong[:3]])
    return bool(wrong) and not done.returncode


runs = list(ThreadPoolExecutor(CASES).map(record, range(CASES)))
silent = sum(ThreadPoolExecutor(4).map(lambda case: check(case, *runs[case]), range(CASES)))
conclude(silent and f"{silent} of {CASES} inputs were counted wrongly in silence")
