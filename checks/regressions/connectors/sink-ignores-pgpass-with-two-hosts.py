#!/usr/bin/env python3
"""The sink's address names two hosts, for a failover, and the password file has a line for each. psql gets in with those, and so must the sink.
With --control the address names one host."""
from rig import *

pg = Postgres()
pg.sql("CREATE ROLE sink SUPERUSER LOGIN PASSWORD 'made-up'")
open(pg.data + "/pg_hba.conf", "w").write("host all sink 127.0.0.1/32 scram-sha-256\nhost all braid 127.0.0.1/32 trust\n")
pg.sql("SELECT pg_reload_conf()")
hosts = [f"127.0.0.1:{pg.port}", f"127.0.0.2:{pg.port}"]
with open(os.open("pgpass", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
    file.writelines(f"{host}:postgres:sink:made-up\n" for host in hosts)
os.environ["PGPASSFILE"] = WORK + "/pgpass"
address = f"postgresql://{hosts[0] if CONTROL else ','.join(hosts)}/postgres?user=sink"
c = Cluster({"ams": 3}, TOTALS).form()
need(subprocess.run([pg.bin + "/psql", "-wc", "SELECT", address], capture_output=True).returncode == 0, "psql did not get in")
sink = tool("sink.log", "sink", "q", "--nodes", c.urls(), "--database", f"jdbc:{address}&targetServerType=primary")
eventually(lambda: sink.poll() is not None or pg.windows("q"), 40)
verdict(int(not pg.windows("q")), f"the sink's exit status is {sink.poll()}, and it said: {text_of('sink.log')[-300:].strip()}")
