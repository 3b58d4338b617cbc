#!/usr/bin/env python3
"""Usage: replay.py RUN_DIRECTORY CONSOLES SECONDS FIRST_WINDOW. Each console replays all of anomalies, again and again."""
import asyncio, json, os, re, sys
from pathlib import Path

run, consoles, seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
ports = re.findall(r'http: "127.0.0.1:(\d+)"', (run / "cluster.yaml").read_text())
token = json.loads((run / "tokens.json").read_text())["read"]
first = int(sys.argv[4])
totals = {"bytes": 0, "replays": 0, "refused": 0}


async def console(number):
    while True:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(ports[number % len(ports)]))
        writer.write(f"GET /v1/queries/anomalies/windows?from={first} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
        totals["refused"] += b" 200 " not in await reader.readline()
        while (chunk := await reader.read(1 << 20)) and b'"stale":false' not in chunk:
            totals["bytes"] += len(chunk)
        totals["replays"] += 1
        writer.close()


async def main():
    await asyncio.wait([asyncio.create_task(console(number)) for number in range(consoles)], timeout=seconds)
    print(totals, flush=True)
    os._exit(0)


asyncio.run(main())
