#!/usr/bin/env python3
"""A proxy holds the INSERT of `braid query create`, and the user gives up and deletes the row. Then the proxy delivers it. The row must stay deleted.
The same goes for a COMMIT at the PostgreSQL port. --control: the proxy drops what it held."""
from rig import *

own_network()


def holding_proxy(port, marker):
    """Passes everything on, until a client's bytes have the marker. Gives its port, and two events: that it holds those, and that it may deliver them."""
    listener, holds, release = socket.create_server(("127.0.0.1", 0)), threading.Event(), threading.Event()

    def pump(source, target, watches):
        try:
            while data := source.recv(65536):
                if watches and marker in data:
                    holds.set()
                    release.wait()
                    if CONTROL: return
                target.sendall(data)
        except OSError:
            pass

    def serve():
        while True:
            client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            kept.append(node)
            spawn(pump, client, node, True)
            spawn(pump, node, client, False)

    spawn(serve)
    return listener.getsockname()[1], holds, release


def trial(c, key, port, marker, client):
    proxy, holds, release = holding_proxy(port, marker)
    process = client(proxy)
    need(holds.wait(60), "nothing was held")
    time.sleep(1)  # The body follows the head.
    process.kill()
    time.sleep(1.5)
    c.must("sql", f"DELETE FROM rules WHERE k = {key}")
    release.set()
    return eventually(lambda: [row for row in c.must("tables/rules/rows")["rows"] if row["k"] == key], 6, 1)


def scenario(c):
    token = c.braid("token", "--role", "admin").stdout.strip()
    environment = dict(os.environ, BRAID_TOKEN=token, PGPASSWORD=token, PGSSLMODE="disable")
    open("insert.sql", "w").write("INSERT INTO rules VALUES (1, 'held')")
    by_http = trial(c, 1, c.ports["ams-1"], b"POST /v1/", lambda proxy: subprocess.Popen(
        [HOME + "/bin/braid", "query", "create", "insert.sql", "--url", f"http://127.0.0.1:{proxy}"], env=environment))
    by_port = trial(c, 2, PG_PORT, b"COMMIT", lambda proxy: subprocess.Popen(
        ["psql", "-h", "127.0.0.1", "-p", str(proxy), "-U", "any", "-c", "BEGIN", "-c", "INSERT INTO rules VALUES (2, 'held')", "-c", "COMMIT"], env=environment))
    conclude((by_http or by_port) and f"rows came back after their DELETE: by HTTP {by_http}, at the port {by_port}")


kept, PG_PORT = [], port()
cluster = Cluster({"ams": 3}, TOTALS + "CREATE TABLE rules (k BIGINT PRIMARY KEY, v VARCHAR);")
cluster.site("ams")["nodes"][0]["postgres"] = f"127.0.0.1:{PG_PORT}"
cluster.save()
cluster.run(scenario)
