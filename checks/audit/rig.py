"""What edges.py and hardship.py share: their nodes' processes, and the tally of broken promises."""
import socket, time

processes, failures = {}, []


def free_port(kind):
    with socket.socket(type=kind) as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def now():
    return int(time.time() * 1000)


def check(promise, held, detail=""):
    print(time.strftime("%T"), "ok    " if held else "BROKEN", promise, detail, flush=True)
    if not held:
        failures.append(promise)


def kill(node):
    processes[node].kill()
    processes[node].wait()
