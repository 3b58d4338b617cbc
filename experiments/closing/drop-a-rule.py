#!/usr/bin/env python3
"""drop-a-rule.py NAME...: takes rules out of ingest/closing, in a checkout of a8312d63, so that ingest's tests show which are needed. See journal/closing-by-lease.md."""
import sys

A = {
 "shortening": [("Lease", "if (millis > 0 && millis < declaredMillis) {", "if (false) {")],
 "not-due": [("Lease", "if (nowMillis - progress < source.spans.habitualPauseMillis())", "if (false)")],
 "backlog-holds-next": [("Source", "return until <= since && nowMillis", "return false && nowMillis")],
 "overtaken": [("Roster", "} else if (isLive && gapMillis > 0", "} else if (false && gapMillis > 0")],
 "queue-renews": [("Roster", "} else if (isLive && availability.queueMillis() > grace / 5)", "} else if (false)")],
 "just-in-time": [("Roster", "if (window == ledger.judgedBefore() - 1) awaitThoseJustInTime(window, missing);", "lastAbsent = window == ledger.judgedBefore() - 1 ? List.of() : lastAbsent;")],
 "just-in-time-at-start": [("Roster", "if (source.awaited || markedFrom == Marks.NEVER) return false;", "if (true) return false;")],
 "inherited-span": [("Spans", "        isInherited = true;\n        longestMillis = Math.max(longestMillis, expectedMillis);\n", "")],
 "finished-witnesses": [("Tally", "int witnesses = finishedAt < Math.max(outlastedAt, nextToLastExplainedAt) ? 0 : finished;", "int witnesses = finished;")],
 "last-two": [("Tally", "Math.max(outlastedAt, nextToLastExplainedAt)", "outlastedAt")],
 "finished-since": [("OutageDetector", "roster.finishedSince(window).forEach(tally::addFinished);", "")],
 "moved-are-heard": [("RequestWitness", "if (!source.isRunning() && source.stopsUntil >= moveMillis)", "if (false)")],
 "past-quiet-peer": [("OutageDetector", "if (tally.onlyPromptPeer instanceof NodeId third) shard.askPastQuietPeer(third, at);", "")],
 "refusing": [("OutageDetector", "boolean refusing = at - availability.refusedAt() < 2 * Availability.RETRY_AFTER_MILLIS;", "boolean refusing = false;")],
 "brief-cut": [("OutageDetector", "else if (briefMillis > grace / 5) availability.doubt(at);", "")],
 "kept-out": [("OutageDetector", "boolean isKeptOut = source.newestUntil > admittedUntil;", "boolean isKeptOut = false;")],
 "gone": [("OutageDetector", "|| isGone(source, at)) continue;", ") continue;")],
 "earlier-window": [("OutageDetector", "|| (roster.judgedBefore() < window && at - surveyedAt <= SURVEY_MILLIS)", "")],
 "no-restarts": [("Availability", "failures.after(MOST_RESTARTS, fromAt)", "fromAt")],
 "held-up": [("Budget", "else if (!mayHaveBeenHeldUp) return;", "else return;")],
 "failing-over": [("Budget", "&& !mayBeFailingOver", "")],
 "repayment": [("Budget", "Math.clamp(GAIN_FACTOR * (bestLagMillis - lagMillis), 0, spentSinceWorstMillis)", "lagMillis < bestLagMillis ? ownMillis : 0")],
 "slow-answer": [("RequestWitness", "if (isNew)\n", "if (false)\n")],
 "stray-resend": [("RequestWitness", "if (heldMillis <= grace / 5 && now", "if (false && now")],
 "spares": [("Closer", "askForSpares(window, now - Windows.endMillis(window));", "")],
 "hurry": [("Closer", "if (!hurried && roster.coveredHere(window))", "if (false)")],
 "idle-turn": [("Closer", "due += IDLE_TURN_MILLIS;", "due += 0;")],
 "settling": [("PeerWatch", "settledAt = seenAt + SETTLING_MILLIS;", "")],
 "watchful": [("GracePeriod", "return mayBeCutOff || peerWatch.hasJustWoken();", "return peerWatch.hasJustWoken();")],
 "earlier-seal": [("GracePeriod", "return ledger.sealedBefore() < window && source", "return false && source")],
 "given-up-stays": [("Polls", "source.givenUpInWindow == window ? 0 : ", "")],
 "declared-in-poll": [("Polls", "if (source.triedAt == ReadThrough.NEVER && declaredMillis > 0)", "if (false)")],
 "named-since": [("Roster", "|| wasNamedSinceItsNewest(source, window)", "")],
}
for name in sys.argv[1:]:
    for file, old, new in A[name]:
        path = f"modules/ingest/src/main/java/dev/braid/ingest/closing/{file}.java"
        text = open(path).read()
        assert text.count(old) == 1, name
        open(path, "w").write(text.replace(old, new))
