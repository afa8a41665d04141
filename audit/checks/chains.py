"""Each key's chain must run from 1 to the last number written, with no break."""

from checks.verdict import Verdict


def check(record):
    verdict = Verdict("pipelined", "one client's writes at a key apply once each, in its order")
    for played in record["chain"]:
        whole = [(key, 1, played["last"], 0) for key in range(played["keys"])]
        verdict.same(whole, map(tuple, played["links"]), "chains")
    verdict.saw("writes", max((e["keys"] * e["last"] for e in record["chain"]), default=0))
    return [verdict]
