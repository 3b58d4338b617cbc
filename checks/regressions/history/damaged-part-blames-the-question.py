#!/usr/bin/env python3
"""Some bits flip in each part that a member writes for a question. The question is sound, so it must get its answer or a 503. --control: no damage."""
from rig.asking import *

c = Cluster({"ams": 3}, "CREATE STREAM s (ts TIMESTAMP NOT NULL, t VARCHAR) WITH (retention = '1 d');").form()
save(c, "ams", [{"t": noise(100)} for _ in range(50_000)])
QUESTION, damaged = "SELECT md5(string_agg(t, '' ORDER BY t)) FROM s", set()
right = answer(c, "ams-1", QUESTION)


def damage():
    for path in glob.glob("ams-*/data/history/**/*", recursive=True):
        try:
            with open(path, "r+b", 0) as file:
                key = (path, (stat := os.fstat(file.fileno())).st_ino, stat.st_size)
                if key not in damaged and file.read(12).endswith(b"DUCK"):
                    damaged.add(key)
                    for at in range(100_000, stat.st_size, 200_000) if not CONTROL else []:
                        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] | 16]), at)
        except OSError:
            pass


in_background(damage, 0.002)
replies = [ask(c, node, QUESTION) for node in c.nodes]
say([reply[0] for reply in replies])
need(damaged, "no part was met")
conclude([reply for reply in replies if reply != (200, right) and reply[0] != 503][:2])
