"""The rules that `promises features` adds to the judge's own, all of which hold there too. Only two more causes excuse a failure."""
import copy
import math
from collections import Counter

from . import judge
from .feature_clients import FILE_ROWS, FILES, GUEST, HIDDEN, UNMASKED, ids_of
from .judge import DRAIN_S, SKEW_S, first_seen_running, overlaps, reads_hold_writes
from .feature_faults import TOTALS
from .protocols import PATIENCE_S

# What the record must show, or else the faults have missed. The first list is of the judge's tally, and the second of ours.
NEEDED = [*(f"{kind}: complete" for kind in ("read", "append", "ledger", "census", "records", "probe", "admission", "rewrite", "lookup",
                                             "spike", "recovery")),
          *(f"fault: {kind} worker" for kind in ("kill", "pause", "drain", "cut", "overload")),
          *(f"fault: {kind} coordinator" for kind in ("kill", "drain", "replace")), "fault: kill store", "fault: pause store",
          "spike: 53300", "retried: worker lost", "threads seen", "spools seen", "audits"]
ALSO_NEEDED = ["from workers: complete at once", "from workers: complete one by one", "from workers: failed with a sender",
               "from workers: complete for the guest",
               *(f"guest: complete over {protocol}" for protocol in ("postgres", "flight", "http", "trino")),
               "guest: complete amid a fault", "guest: complete amid a write", "owner: saw what is hidden",
               "lookup: skipped by kept bounds", "lookup: found in a replaced file", "lookup: complete amid a fault", "refusal: looked up"]


def losses_of_senders(statement, history):
    """A worker that drains sends its parts first. Without the coordinator, no worker may send."""
    for fault in history.faults_on("worker", {"kill", "pause", "cut", "drain"}):
        is_sender = statement.senders is None or set(statement.senders) & set(fault.hosts or [])
        if is_sender and (fault.kind != "drain" or statement.at > fault.at + DRAIN_S - SKEW_S):
            yield fault
    yield from (death for death in history.faults_on("coordinator", judge.FATAL) if statement.host in (death.hosts or []))


def is_excused(statement, history):
    span = statement.sent, statement.at
    if statement.complete or statement.at - statement.sent >= PATIENCE_S:
        return False
    if statement.senders or statement.from_workers == "at once":
        # 42704 answers the ticket of a query that has failed.
        is_of_a_loss = statement.sqlstate in (None, "53000", "57P01", "42704")
        return is_of_a_loss and overlaps(list(losses_of_senders(statement, history)), *span)
    is_amid_a_replacement = any(each.began <= statement.at and statement.sent <= each.at for each in history.events["replaced"])
    return statement.kind == "lookup" and statement.sqlstate == "XX001" and is_amid_a_replacement


def failures_have_a_cause(history):
    rest = copy.copy(history)
    rest.statements = [statement for statement in history.statements if not is_excused(statement, history)]
    yield from judge.failures_have_a_cause(rest)


def parts_make_the_whole(history):
    [features] = history.events["features"]
    for read in history.completed("collection"):
        if read.rows != features.answers[read.name]:
            yield f"{read} gave {read.user} {read.rows}, and not {features.answers[read.name]}"


def of_the_guest(history):
    return [statement for statement in history.statements if statement.user == GUEST]


def hidden_stays_hidden(history):
    """The rows that came before an error count too, and so does the error."""
    for read in of_the_guest(history):
        if leaks := [word for word in (HIDDEN, UNMASKED) if word in f"{read.rows} {read.error}"]:
            yield f"{read} showed {leaks} to the guest"
        elif read.rows and (read.kind == "probe" or read.kind == "records" and any(row != ["north", "cla..."] for row in read.rows)):
            yield f"{read} gave the guest {read.rows[:3]}"
    yield from reads_hold_writes(history.completed("census"), history.of_kind("admission"))


def generations_during(lookup, history):
    changes = [each for each in history.events["replaced"] if each.file == lookup.file]
    oldest = max((each.generation for each in changes if each.at < lookup.sent), default=0)
    return range(oldest, max((each.generation for each in changes if each.began <= lookup.at), default=0) + 1)


def answer_to(lookup, generation):
    ids = ids_of(lookup.file, generation)
    found = range(max(ids.start, lookup.low), min(ids.stop, lookup.high + 1))
    return [[str(len(found)), str(found[0]), str(found[-1])]] if found else [["0", None, None]]


def bounds_hide_no_row(history):
    """A lookup reads one generation of its file, which was there at some time while it ran."""
    for lookup in history.completed("lookup"):
        if lookup.rows not in (due := [answer_to(lookup, generation) for generation in generations_during(lookup, history)]):
            yield f"{lookup} got {lookup.rows}, and not one of {due}"


def refused_means_not_started(history):
    """The judge's own rules hold a refusal to its words and its time, and a refused write to leaving nothing."""
    running = first_seen_running(history)
    attempted = {refusal.number for refusal in history.events["refusal"] if refusal.attempts}
    for statement in history.statements:
        if statement.sqlstate == "53300" and (statement.first_rows_at or statement.number in running or statement.number in attempted):
            yield f"{statement} had started"


def overload_passes(history):
    for read in history.completed("spike", "recovery"):
        if read.rows != TOTALS:
            yield f"{read} got {read.rows}"
    for spike in history.faults_on("worker", {"overload"}):
        probe = next((probe for probe in history.of_kind("recovery") if probe.sent >= spike.until), None)
        if not probe or not probe.complete:
            yield f"after the spike at {spike.at:.2f}, the cluster did not answer {probe or 'anything'}"


def tally(history):
    counts, harm = Counter(), [fault for fault in history.faults if fault.kind != "overload"]
    for read in history.of_kind("collection"):
        hosts = {host for sending in history.events["sending"] if read.sent < sending.at < read.at for host in sending.hosts}
        if hosts and read.complete:
            counts.update([f"from workers: complete {read.from_workers}"] + ["from workers: complete for the guest"] * (read.user == GUEST))
        elif hosts:
            losses = [fault for fault in losses_of_senders(read, history) if hosts & set(fault.hosts or [])]
            counts["from workers: failed with a sender"] += overlaps(losses, read.sent, read.at)
    writes = history.completed("admission", "rewrite")
    for read in (read for read in of_the_guest(history) if read.complete):
        counts[f"guest: complete over {read.protocol}"] += 1
        counts["guest: complete amid a fault"] += overlaps(harm, read.sent, read.at)
        counts["guest: complete amid a write"] += any(write.sent < read.at and read.sent < write.at for write in writes)
    counts["owner: saw what is hidden"] = sum(HIDDEN in str(read.rows) and UNMASKED in str(read.rows) for read in history.completed("oversight"))
    scanned = {scan.number: scan.rows for scan in history.events["scanned"]}
    for lookup in history.completed("lookup"):
        has_found = lookup.rows[0][0] != "0"
        # One that read nothing may have had its answer from the cache of results.
        counts["lookup: skipped by kept bounds"] += has_found and 0 < scanned.get(lookup.number, math.inf) < FILES * FILE_ROWS // 2
        counts["lookup: found in a replaced file"] += has_found and generations_during(lookup, history).start > 0
        counts["lookup: complete amid a fault"] += overlaps(harm, lookup.sent, lookup.at)
    counts["refusal: looked up"] = len({refusal.number for refusal in history.events["refusal"]})
    return counts


def every_feature_was_tested(history):
    counts = tally(history)
    yield from (f"there was no \"{what}\"" for what in ALSO_NEEDED if not counts[what])


CHECKS = [*(check for check in judge.CHECKS if check is not judge.failures_have_a_cause), failures_have_a_cause,
          parts_make_the_whole, hidden_stays_hidden, bounds_hide_no_row, refused_means_not_started, overload_passes, every_feature_was_tested]


def breaches(history):
    return {check.__name__: found for check in CHECKS if (found := list(check(history)))}
