#!/usr/bin/env python3
"""Adds counters to a scratch copy of the sources, which is the current directory. Nodes print them to their logs."""
import glob
import re
import sys

TALLY = '''package dev.braid.wire;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;

/** Counts the loop's events by kind, with their CPU time less that of the events inside them. */
public final class Tally {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    public static final Map<String, long[]> ROWS = new HashMap<>();
    private static final Map<Class<?>, String> NAMES = new HashMap<>();
    private static final long[] INNER = new long[64], BEGAN = new long[64];
    private static int depth;
    private static String waker;
    private static long passBegan, printedAt;

    public static String name(Object task) {
        return NAMES.computeIfAbsent(task.getClass(), type -> type.getName().replaceAll("\\\\$\\\\$.*", "").replaceAll(".*\\\\.", ""));
    }

    public static void count(String group, String what) {
        add(group + " " + what, 0);
    }

    public static void run(String group, Object what, Runnable task) {
        if (!Thread.currentThread().getName().equals("loop")) {
            count(group, what instanceof String text ? text : name(what));
            task.run();
            return;
        }
        INNER[++depth] = 0;
        BEGAN[depth] = THREADS.getCurrentThreadCpuTime();
        try {
            task.run();
        } finally {
            long nanos = THREADS.getCurrentThreadCpuTime() - BEGAN[depth];
            String label = group + " " + (what instanceof String text ? text : name(what));
            add(label, nanos - INNER[depth--]);
            INNER[depth] += nanos;
            if (waker == null && depth == 0) waker = label;
        }
    }

    public static void endPass() {
        long now = THREADS.getCurrentThreadCpuTime();
        add("other sockets and waking", now - passBegan - INNER[0]);
        add("pass-for " + (waker == null ? "something else" : waker), now - passBegan);
        waker = null;
        INNER[0] = 0;
        long millis = System.currentTimeMillis();
        if (millis / 10_000 != printedAt / 10_000) {
            var out = new StringBuilder();
            ROWS.forEach((label, row) -> out.append("\\nTALLY|" + millis / 10_000 + "|" + label + "|" + row[0] + "|" + row[1]));
            System.out.println(out);
            ROWS.clear();
            printedAt = millis;
        }
        passBegan = THREADS.getCurrentThreadCpuTime();
    }

    private static void add(String label, long nanos) {
        long[] row = ROWS.computeIfAbsent(label, _ -> new long[2]);
        row[0]++;
        row[1] += nanos;
    }
}
'''


def change(name, old, new):
    path, = glob.glob(f'modules/*/src/main/java/dev/braid/**/{name}.java', recursive=True)
    text, found = re.subn(re.escape(old), lambda _: new.replace('T.', 'dev.braid.wire.Tally.').replace('@', old), open(path).read())
    if not found:
        print(f'{name} no longer has: {old}', file=sys.stderr)
    open(path, 'w').write(text)


open('modules/wire/src/main/java/dev/braid/wire/Tally.java', 'w').write(TALLY)
change('Timers', 'first.task.run();', 'T.run("timer", first.task, first.task);')
change('NettyLoop', 'deferred.remove().run();', '{ Runnable next = deferred.remove(); T.run("deferred", next, next); }')
change('NettyLoop', 'execute(() -> done.accept(result));', 'execute(() -> T.run("done", done, () -> done.accept(result)));')
change('NettyLoop', 'endOfPass.run();', 'T.run("other", "sending datagrams", endOfPass); T.endPass();')
change('UdpNetwork', 'receiver.receive(datagram, 0, length);', 'T.run("datagram", "", () -> receiver.receive(datagram, 0, length));')
change('TcpConnections', '                deliverRecords();', 'T.run("record", "", this::deliverRecords);')
change('TcpConnections', 'ByteBuf out = outputFor(', 'T.count("sent", "record"); @')
change('Messages', 'handler.receive(from, message);', 'T.run("message", channel + (channel == Channel.CONTROL ? " " + message[1] : ""), () -> handler.receive(from, message));')
change('ControlChannel', 'Consumer<Message> handler = handlers.get(kind);', 'T.count("control", kind.name()); @')
change('Links', 'Objects.requireNonNull(readers.get(type)).read(from, in);', 'T.run("chunk", type.name(), () -> readers.get(type).read(from, in));')
change('Links', 'if (relay.admits(header, length))', 'T.count("sent", "relayed"); @')
change('PacketWriter', 'var packet = new SentPacket(header, now, body.size(), chunks, copy);',
       '@ T.count("sent", (copy ? "copy " : "data ") + peerReach + " " + lane + " " + T.name(chunks.getFirst()));')
change('PacketWriter', 'int padding = bytes', 'T.count("sent", "probe " + peerReach); @')
change('PacketWriter', 'body.clear().u8(PathHeader.ABSENT);', 'T.count("sent", "ack " + peerReach + (route.isDirect() ? "" : " detour")); @')
change('overlay/path/Path', 'feedback.timedOut(flight, now);', 'T.count("timeout", (forward.isDirect() ? "direct " : "detour ") + (largest.routine ? "routine" : largest.answerAt - largest.sentAt)); @')
change('PacketWriter', 'private int challenges;', '@ Object peerReach;')
change('overlay/link/Peer', 'packets = new PacketWriter(links, session);', '@ packets.peerReach = reach;')
