"""Works out what the examples must end with."""

from collections import Counter

from checks.verdict import Verdict, ids, scanned, sent


def check(record):
    return [rides(record), words(record), dinners(record)]


def rides(record):
    verdict = Verdict("take-any", "of two rules one gets the trigger, and takes one fitting tuple")
    riders, drivers, made = sent(record["ride.riders"]), sent(record["ride.drivers"]), []
    zones = {person["id"]: person["zone"] for person in riders + drivers}
    ended = scanned(record["ride.rides"])
    verdict.same(ids(riders), [ride["rider"] for ride in ended], "rides")
    for ride in ended:
        if ride["driver"] is not None:
            made.append(ride["driver"])
            here, there = zones[ride["rider"]], zones[ride["driver"]]
            verdict.require(sum(abs(here[a] - there[a]) for a in "xy") <= 1, f"too far: {ride}")
    verdict.same(ids(drivers), made + ids(scanned(record["ride.idle"])), "drivers")
    verdict.saw("matched", len(made))
    verdict.saw("given up", len(ended) - len(made))
    return verdict


def words(record):
    verdict = Verdict("merge", "merged and gathered tuples each count once by the finish")
    counts = Counter()
    for number, played in enumerate(record["word.round"], 1):
        counts.update(" ".join(played["texts"]).split())
        found = [(count["word"], count["times"]) for count in played["counts"]]
        verdict.same(counts.items(), found, f"counts of round {number}")
        best = sorted(counts.items(), key=lambda count: (-count[1], count[0]))[:10]
        top = [(count["word"], count["times"]) for row in played["top"] for count in row["counts"]]
        verdict.require(top == best, f"round {number}: the top is {top}, not {best}")
    verdict.saw("rounds", len(record["word.round"]))
    return verdict


def dinners(record):
    verdict = Verdict("new-space", "a new space works, and tasks that take two tuples all end")
    for dinner in record["dinner"]:
        seats = range(dinner["seats"])
        forks = [(fork["seat"], fork["uses"]) for fork in dinner["forks"]]
        verdict.same([(seat, 2 * dinner["meals"]) for seat in seats], forks, "forks")
        verdict.same(seats, [diner["seat"] for diner in dinner["full"]], "diners")
    verdict.saw("spaces", len(record["dinner"]))
    return verdict
