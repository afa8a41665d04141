"""The order at a key follows from the order of its one writer's calls."""

from collections import Counter, defaultdict

from checks.verdict import Verdict, received, scanned, sent


def check(record):
    order = Verdict("key-order", "triggers at a key fire oldest first, and before a later write")
    places, rates, slips, counts = Counter(), Counter(), [], Counter()
    for item in sent(record["till.write"]):
        if "value" in item:
            rates[item["id"]] = item["value"]
            order.saw("rows written behind them", 1)
        else:
            till = item["till"]
            slips.append((till, item["number"], places[till], rates[till]))
            places[till] += 1
            counts[item["gauge"]] += 1
    found = [(s["till"], s["number"], s["place"], s["rate"]) for s in scanned(record["till.slips"])]
    order.same(slips, found, "slips (till, number, place, rate)")
    order.saw("triggers", len(slips))

    watch = Verdict("watch-remote", "a watch shows each change that another partition's task makes")
    seen = defaultdict(list)
    for gauge in received(record["gauge.watch"]):
        seen[gauge["id"]].append(gauge["count"])
    for gauge, count in counts.items():
        watch.same(range(1, count + 1), seen[gauge], f"counts of gauge {gauge}")
        watch.require(seen[gauge] == sorted(seen[gauge]), f"gauge {gauge} came out of order")
        watch.saw("changes", count)
    return [order, watch]
