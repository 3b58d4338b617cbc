#!/usr/bin/env python3
"""drawn-conversations.py [CONVERSATIONS [SEED]]: sends the same drawn messages to Braid's port and to a real PostgreSQL.

Each exchange must give the same rows, tags and state of the transaction, or Braid must refuse it and change nothing.
Both tables must be equal in the end. It speaks the protocol itself, so no driver hides a difference."""
import sys
from pathlib import Path
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import collections, itertools, random, socket, struct
from concurrent.futures import ThreadPoolExecutor
from rig import *

COUNT, SEED = (int(word) for word in (sys.argv[1:] + ["300", "0"][len(sys.argv) - 1:]))
CLIENTS = 6
TABLE = "CREATE TABLE t{} (id BIGINT, note VARCHAR NOT NULL, loss DECIMAL(10, 2), up BOOLEAN, PRIMARY KEY (id));"
ROWS = "(1, 'a_b', 1.24, TRUE), (2, 'axb', 1.25, FALSE), (3, 'it''s', NULL, NULL), (4, '2', 0, TRUE)"
BLANKS = [" "] * 20 + ["\n", " -- note\n", " -- it's\r", " /* a /* b; */ c */ ", "/**/"]
COMMANDS = 3 * ["BEGIN", "COMMIT", "ROLLBACK"] + """BEGIN READ ONLY|START TRANSACTION READ WRITE, ISOLATION LEVEL READ COMMITTED|END WORK|ABORT
COMMIT AND CHAIN|ROLLBACK AND CHAIN|COMMIT AND NO CHAIN|SAVEPOINT a|SAVEPOINT "A"|RELEASE a|ROLLBACK TO A|ROLLBACK TO SAVEPOINT "a"
SET TRANSACTION READ ONLY|SET TRANSACTION READ WRITE|SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY|SET transaction_read_only = on
SET default_transaction_read_only TO true|SET LOCAL default_transaction_read_only = on|RESET default_transaction_read_only|RESET ALL
SHOW transaction_read_only|SET application_name = 'Job'|SHOW application_name|COMMIT PREPARED 'x'|BEGIN ISOLATION LEVEL SERIALIZABLE""".replace("\n", "|").split("|")
Value = collections.namedtuple("Value", "text type oid")


class Client:
    def __init__(self, port, password):
        self.socket = socket.create_connection(("127.0.0.1", port), 120)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(message(b"", struct.pack("!i", 3 << 16), b"user\0braid\0database\0postgres\0\0"))
        if self.receive() == (b"R", struct.pack("!i", 3)):
            self.socket.sendall(message(b"p", password.encode(), b"\0"))
        self.exchange(b"")

    def receive(self):
        kind, length = struct.unpack("!ci", self.input.read(5))
        return kind, self.input.read(length - 4)

    def exchange(self, messages):
        """The rows and tags, any error, and the transaction's state."""
        self.socket.sendall(messages)
        replies, error = [], None
        while (reply := self.receive())[0] != b"Z":
            if reply[0] == b"E":
                error = reply[1].partition(b"\0M")[2].partition(b"\0")[0].decode()
            elif reply[0] in b"CD":
                replies.append(reply[1])
        return replies, error, reply[1]

    def close(self):
        self.input.close()
        self.socket.close()


def message(kind, *parts):
    return kind + struct.pack("!i", 4 + sum(map(len, parts))) + b"".join(parts)


def query(text):
    return message(b"Q", text.encode(), b"\0")


class Author:
    def __init__(self, seed, table):
        self.pick, self.table, self.keys = random.Random(seed).choice, table, itertools.count(10)

    def value(self, column):
        texts, *kind = {"id": (["1", "2", "3", "4", "10", "-1", " 2", "1.5"], "bigint", 20), "loss": (["1.24", "1.249", "1.25", "0", "125e-2"], "numeric", 1700),
                        "note": (["a_b", "a\\_b", "it's", "2", "%", "--", "$1", "{1}", "1.5"], "text", 25), "up": (["true", "false"], "boolean", 16)}[column]
        return Value(self.pick(texts * 4 + [None]), *kind)

    def condition(self):
        column = self.pick(["id", "id", "note", "loss", "up"])
        one, two, sign = self.value(column), self.value(column), self.pick(["=", "<>"] + ["<", ">="] * (column != "note"))
        own = {"note": [[column, self.pick(["LIKE", "NOT LIKE"]), one]] * 2, "up": [], "loss": [[column, "BETWEEN", one, "AND", two]],
               "id": [[column, self.pick(["= ANY", "<> ALL"]), "(", Value(self.pick(["{1,3}", "{}", "{2,NULL}"]), "bigint[]", 1016), ")"]]}[column]
        words = self.pick([[column, sign, one]] * 2 + [[one, sign, column], [column, "IN (", one, ",", two, ")"]] + own)
        return words + ([self.pick(["AND", "OR"])] + self.condition() if self.pick(range(4)) == 0 else [])

    def statement(self):
        # Keys are new, since Braid replaces a row where PostgreSQL refuses.
        row = [Value(str(next(self.keys)), "bigint", 20), ",", self.value("note"), ",", self.value("loss"), ",", self.value("up")]
        return self.pick([[self.pick(COMMANDS)]] * 5 + [["DELETE FROM", self.table, "WHERE", *self.condition()]] * 3 + [["DELETE FROM", self.table]]
                         + [["INSERT INTO", self.table, "VALUES (", *row, ")"]] * 3 + [["SELECT", self.pick(["1", "nothing"])]]
                         + [["SELECT * FROM", self.table, "WHERE", *self.condition(), "ORDER BY id"]] * 2)

    def text(self, words, spell):
        return "".join((spell(word) if isinstance(word, Value) else word) + self.pick(BLANKS) for word in words)

    def constant(self, value):
        if value.text is None:
            return "NULL"
        quoted = "'" + value.text.replace("'", "''") + "'"
        others = {25: [f"$x${value.text}$x$", "E" + quoted.replace("\\", "\\\\")], 1016: []}.get(value.oid, [value.text])
        return self.pick([quoted, f"{quoted}::{value.type}"] + others)

    def extended(self, words):
        values, numbers = [word for word in words if isinstance(word, Value)], itertools.count(1)
        count, text = struct.pack("!h", len(values)), self.text(words, lambda _: f"${next(numbers)}")
        sized = (struct.pack("!i", -1) if value.text is None else struct.pack("!i", len(value.text)) + value.text.encode() for value in values)
        return (message(b"P", b"\0", text.encode(), b"\0", count, *(struct.pack("!i", self.pick([0, value.oid])) for value in values))
                + self.pick([b"", b"", message(b"D", b"S\0")]) + message(b"B", b"\0\0\0\0", count, *sized, b"\0\0")
                + message(b"E", bytes(5)) + self.pick([b""] * 5 + [message(b"H")]))

    def exchanges(self):
        for _ in range(self.pick(range(1, 7))):
            statements = [self.statement() for _ in range(self.pick([1, 1, 1, 2, 3]))]
            yield statements, (query(";".join(self.text(words, self.constant) for words in statements)) if self.pick([True, False])
                               else b"".join(map(self.extended, statements)) + message(b"S"))
        yield [["COMMIT"]], query("COMMIT")


def agrees(ours, theirs):
    """A DELETE has no count before its commit."""
    return ours == theirs or (ours == b"DELETE\0" and theirs.startswith(b"DELETE"))


def converse(seed, table, port):
    """What is wrong, if anything."""
    look, fill = query(f"SELECT * FROM {table} ORDER BY id"), query(f"DELETE FROM {table}; INSERT INTO {table} VALUES {ROWS}")
    clients = [Client(*address) for address in 2 * [(port, password), (reference.port, "")]]
    (ours, theirs, our_witness, their_witness), record = clients, []
    try:
        need(not our_witness.exchange(fill)[1] and not their_witness.exchange(fill)[1], "a table can't be filled")
        allowed = [their_witness.exchange(look)]
        for statements, messages in Author(seed, table).exchanges():
            (got, refusal, state), (wanted, error, their_state) = ours.exchange(messages), theirs.exchange(messages)
            record.append(f"\n  {messages}\n    Braid {got} {refusal} {state}\n    PostgreSQL {wanted} {error} {their_state}")
            before, allowed = allowed, [their_witness.exchange(look)]
            if not all(map(agrees, got, wanted)):
                return f"seed {seed}: other replies" + "".join(record)
            if refusal and (not error or len(got) < len(wanted)):
                tally[re.sub(r"\d+|'.*'", "_", refusal)[:70]] += 1
                # What was committed earlier in the exchange stays, and only Braid knows that state.
                if b"COMMIT\0" in got:
                    return None
                allowed = before
                break
            if error and "not-null" in error and len(got) > len(wanted):
                # Braid checks that as it commits, which it may never do.
                if any(tag.startswith(b"ROLLBACK") for tag in got):
                    return None
                break
            if (len(got), bool(refusal), state) != (len(wanted), bool(error), their_state):
                return f"seed {seed}: another outcome" + "".join(record)
        else:
            tally["alike to the end"] += 1
        if (rows := our_witness.exchange(look)) not in allowed:
            return f"seed {seed}: the table has {rows}, not {allowed}" + "".join(record)
    finally:
        for client in clients:
            client.close()


tables = "".join(map(TABLE.format, range(CLIENTS)))
c, ports, tally = Cluster({"ams": 3}, TOTALS + tables, jit=COUNT > 1000), [port() for _ in range(3)], collections.Counter()
for node, number in zip(c.site("ams")["nodes"], ports):
    node["postgres"] = f"127.0.0.1:{number}"
c.save()
password, reference = c.form().token, Postgres()
need(not Client(reference.port, "").exchange(query(tables))[1], "PostgreSQL takes no tables")
share = lambda k: [converse(seed, f"t{k}", ports[k % 3]) for seed in range(SEED + k, SEED + COUNT, CLIENTS)]
wrong = [each for results in ThreadPoolExecutor(CLIENTS).map(share, range(CLIENTS)) for each in results if each]
print(*wrong[:10], *(f"{count:6} {what}" for what, count in tally.most_common()), sep="\n")
need(wrong or tally["alike to the end"] > COUNT / 2, "Braid refused too much for the run to say anything")
conclude(wrong and f"{len(wrong)} of {COUNT} conversations differ")
