#!/usr/bin/env python3
"""A relay's batch (binary format 3) that is sent again with two rows of one probe swapped gets 409, not its receipt.
--control: the same with a plain binary batch (format 1)."""
from rig import *

def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)

text = lambda s: varint(len(s)) + s.encode()
longs = lambda values: b"\0" + varint(2 * min(values, default=0)) + b"\1" + bytes(v - min(values) for v in values)
columns = lambda t, ks: longs([t + k for k in ks]) + b"\0" + (b"\x20" + struct.pack("<I", 0xC0000207)) * len(ks) + longs([1000 + k for k in ks])

def batch(t, ks):
    header = lambda form, rows: bytes([form]) + text("relay") + varint(t) + varint(100) + b"\1" + varint(rows)
    if CONTROL: return header(1, len(ks)) + columns(t, ks)
    part = lambda source, ks: text(source) + varint(len(ks)) + varint(len(columns(t, ks))) + columns(t, ks)
    return header(3, len(ks) + 1) + varint(1) + part("probe", ks) + part("relay", [9])

def scenario(c):
    post = lambda body: eventually(lambda: (r := c.call("ams-1", "/v1/streams/measurements/batches", body, headers={"Content-Type": "application/vnd.braid.batch"}))[0] not in (0, 429, 503) and r, 30)
    t = now()
    first, same, swapped = post(batch(t, [1, 2])), post(batch(t, [1, 2])), post(batch(t, [2, 1]))
    say(first, same, swapped)
    need(first[0] == same[0] == 200, "the batch was not saved")
    verdict(0, "it got its receipt") if swapped[0] == 200 else verdict(1, f"the same rows in another order got {swapped[0]}")

if __name__ == "__main__": Cluster({"ams": 3}, LANTERNET).run(scenario)
