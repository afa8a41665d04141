"""Nothing from the cluster's past passes for its present. Each verdict belongs to one fault."""

from checks.operations import within
from checks.verdict import Record, Verdict, answered
from local.pasts import MARKS
from local.rebuild import DIALS, LATE, LOST, SAVED


def check(record):
    checks = {"outrun_follower": image, "earlier_folder": earlier_folder, "rebuild": rebuilt}
    checks["failed_start"] = failed_start
    dealt = {fault["name"] for fault in record["fault"]}
    verdicts = {name: checks[name](record) for name in checks if name in dealt}
    for fault in record["fault"]:
        if fault["name"] in verdicts:
            verdicts[fault["name"]].require(not fault["trouble"], fault["trouble"])
    return list(verdicts.values())


def image(record):
    verdict = Verdict("image", "a follower catches up from an image, after changes in place")
    for outrun in record["outrun"]:
        for rows in outrun["seen"]:
            sums = f"{list(map(sum, rows))}, of {sum(outrun['due'])}"
            verdict.require(rows == [outrun["due"]], f"wrong counts, with the sums {sums}")
        verdict.saw("followers that no log reached", outrun["needed_image"])
        verdict.saw("reads", len(outrun["seen"]))
    return verdict


def earlier_folder(record):
    verdict = Verdict("earlier-folder", "a folder that its node has left makes no majority")
    for window in record["earlier.folder"]:
        calls = record["dial.read"] + record["dial.set"] + record["parcel.probe"]
        for call in within(window, calls):
            verdict.require(False, f"{call['path']} got {call['got']}: {call['tries'][-1]}")
        tries = [tried for call in calls for tried in call["tries"] if tried["status"] != 0]
        verdict.saw("calls tried", sum(window["begin"] < t["begin"] < window["end"] for t in tries))
    return verdict


def failed_start(record: Record) -> Verdict:
    verdict = Verdict("failed-start", "a node whose start fails still knows that it has lost data")
    for read in answered(record["mark.doubt"] + record["mark.count"]):
        verdict.require(read["got"]["count"] == MARKS, f"not the {MARKS} saved rows: {read}")
    starts = record["failed.start"]
    verdict.saw(
        "failed starts on a damaged log", sum(s["damaged"] and s["exit"] > 0 for s in starts)
    )
    verdict.saw("counts tried without a whole copy", len(record["mark.doubt"]))
    verdict.saw("counts after its return", len(record["mark.count"]))
    return verdict


def rebuilt(record):
    verdict = Verdict("rebuilt", "a lost cluster's client gets the restored space, or a failure")
    saved = {space: [value] * DIALS for space, value in SAVED.items()}
    for seen in record["rebuilt"]:
        verdict.require(seen["before"] == [LOST, LOST], f"wrong before the loss: {seen}")
        verdict.require(seen["restored"] == saved, f"not what was backed up: {seen}")
        right = set(seen["after"]) <= {SAVED["audit-live"], None}
        verdict.require(right, f"a read or a mirror is of another space or history: {seen}")
        written = saved | {"audit-live": saved["audit-live"][1:] + [LATE]}
        due = [written] if seen["wrote"] else [written, saved]
        verdict.require(seen["last"] in due, f"the write went astray: {seen}")
        verdict.require(seen["paged"] == 404, f"the lost cluster's cursor has not expired: {seen}")
        verdict.saw("rebuilds", 1)
    return verdict
