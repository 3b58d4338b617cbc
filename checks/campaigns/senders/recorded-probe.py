"""recorded-probe.py PROBE_PY ARGUMENTS...: runs that probe unchanged, and prints each request, each reply and each time that it stood still."""
import importlib.util, json, os, sys, threading, time

spec = importlib.util.spec_from_file_location("probe", sys.argv.pop(1))
probe = importlib.util.module_from_spec(spec)
spec.loader.exec_module(probe)
request = probe.Node.request
note = lambda *what: os.write(1, (" ".join(map(str, (probe.now_ms(), *what))) + "\n").encode())


def recorded(node, method, path, body, *more):
    what = (node.url.port, path.split("/")[-1].split("?")[0], body and json.loads(body)["until"])
    note("asks", *what)
    status, reply = request(node, method, path, body, *more)
    note("got", *what, status, reply.get("late_windows") or "")
    return status, reply


def witness():
    while True:
        before = probe.now_ms()
        time.sleep(.02)
        if probe.now_ms() - before > 150: note("stalled", probe.now_ms() - before)


probe.Node.request = recorded
threading.Thread(target=witness, daemon=True).start()
probe.main()
