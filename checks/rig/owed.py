"""What an answer owes, going only by receipts and by the operator's orders."""
import math
from dataclasses import dataclass
from rig import *

NO, MAY, MUST = range(3)


def grade(must, may):
    return MUST if must else MAY if may else NO


@dataclass
class Row:
    """Until its receipt comes, it may or may not be saved, and late."""
    site: str
    fields: dict
    window: int
    saved_at: float = math.inf
    late: bool = None
    refused: bool = False


class RecordedProbe(Probe):
    def __init__(self, record, *arguments, **more):
        self.record = record
        super().__init__(*arguments, **more)

    def send(self, batch):
        rows = [Row(self.site, fields, fields["ts"] // 1000) for fields in batch["rows"]]
        self.record.rows[self.stream] += rows
        super().send(batch)
        _, status, receipt = self.sent.pop()
        for row in rows:
            if status == 200:
                row.late, row.saved_at = row.window in receipt["late_windows"], time.time()
            else:
                row.refused = True


class Record:
    """`suspensions` has each site's spans of windows that may leave it out, and `removals` when its removal was ordered and known everywhere."""

    def __init__(self):
        self.rows, self.suspensions = collections.defaultdict(list), collections.defaultdict(list)
        self.removals = collections.defaultdict(lambda: [math.inf, math.inf])

    def is_settled(self):
        return all(row.refused or row.late is not None for rows in list(self.rows.values()) for row in rows)


@dataclass
class Asked:
    """One answer's circumstances. Its methods say whether it has a row: NO, MAY or MUST."""
    record: Record
    began: float
    ended: float
    left_out_sites: list

    def saved(self, row):
        return grade(row.saved_at < self.began, not row.refused)

    def late(self, row, wanted):
        return grade(row.late == wanted, row.late is None)

    def raw(self, row):
        ordered, known = self.record.removals[row.site]
        return min(self.saved(row), grade(self.ended < ordered, self.began < known))

    def result(self, row):
        excused = row.site in self.left_out_sites and any(first <= row.window < end for first, end in self.record.suspensions[row.site])
        return min(self.saved(row), self.late(row, False), grade(row.window + 1 <= self.began and not excused, True))

    def reported(self, row):
        """The monthly report takes each row from the results or from the raw rows."""
        return max(self.result(row), min(self.raw(row), grade(row.late or row.window + 1 <= self.began, True)))

    def within(self, row, seconds):
        """Of `now()`, which may be a second off."""
        return grade(row.window > self.ended - seconds + 1, row.window > self.began - seconds - 2)

    def unexpired(self, row, seconds):
        return grade(row.window > self.ended - seconds + 5, True)


def differences(found, rows, has, key, values):
    """The groups whose sums, all of numbers from 0 up, lie outside what the rows allow. Each comes with the least, the found and the most."""
    least, most = {}, {}
    for row in rows:
        for sums in [most, least][:has(row)]:
            sums.setdefault(key(row), []).append(values(row))
    wrong = {}
    for group in {*found, *least}:
        low, high = ([sum(column) for column in zip(*sums.get(group, []))] for sums in (least, most))
        got = found.get(group)
        if not (got and high) or any(a > b for a, b in [*zip(low, got), *zip(got, high)]):
            wrong[group] = (low, got, high)
    return wrong
