"""Each key's chain must hold every number that was not refused, once and in rising order."""

from collections import Counter

from checks.verdict import Verdict


def check(record):
    verdict = Verdict("pipelined", "one client's writes at a key apply once each, in its order")
    left_out = Counter()
    for played in record["chain"]:
        for key, number in played["refused"]:
            left_out[key] += number
        total = played["last"] * (played["last"] + 1) // 2
        whole = [(key, total - left_out[key], 0) for key in range(played["keys"])]
        verdict.same(whole, map(tuple, played["links"]), "chains")
    verdict.saw("writes", max((e["keys"] * e["last"] for e in record["chain"]), default=0))
    return [verdict]
