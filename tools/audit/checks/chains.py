"""Each key's chain must hold every number that was saved, once and in rising order."""

from collections import Counter, defaultdict

from checks.verdict import Verdict


def check(record):
    verdict = Verdict("pipelined", "one client's writes at a key apply once each, in its order")
    # Bit n is set if some of the key's doubtful numbers add up to n.
    unsaved, may_add = Counter(), defaultdict(lambda: 1)
    for played in record["chain"]:
        for key, number in played["refused"] + played["unknown"]:
            unsaved[key] += number
        for key, number in played["unknown"]:
            may_add[key] |= may_add[key] << number
        # A key whose writes have all been refused has no chain, and so a total of 0.
        found = [link[0] for link in played["links"]]
        links = played["links"] + [[key, 0, 0] for key in range(played["keys"]) if key not in found]
        verdict.same(range(played["keys"]), [link[0] for link in links], "chains")
        for key, total, falls in links:
            extra = total + unsaved[key] - played["last"] * (played["last"] + 1) // 2
            whole = extra >= 0 and may_add[key] >> extra & 1 and not falls
            verdict.require(whole, f"key {key} to {played['last']}: off by {extra}, {falls} falls")
    verdict.saw("writes", max((e["keys"] * e["last"] for e in record["chain"]), default=0))
    return [verdict]
