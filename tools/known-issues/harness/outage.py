"""Adds to cluster.py the choice of two nodes whose death takes only some partitions down."""

from concurrent.futures import ThreadPoolExecutor
from itertools import combinations
from typing import Callable, Iterable

from .cluster import Cluster, Harness


def each(work: Callable, items: Iterable) -> list:
    """Does all at once."""
    with ThreadPoolExecutor(80) as pool:
        return list(pool.map(work, items))


def victims(c: Cluster, suits: Callable[[list[int]], object]) -> tuple[list[int], int, list[int]]:
    """Two nodes that the control group can do without, a survivor, and the partitions of the only
    space that are lost with the two."""
    c.healthy()
    status = c.must("GET", "/v1/cluster")
    groups = [it["replicas"] for it in status["spaces"][0]["partitions"]]
    # A voter of the control group has one replica more than the space accounts for.
    control = [
        n["id"] for n in status["nodes"] if n["replicas"] > sum(n["id"] in g for g in groups)
    ]
    assert len(control) == 3, status
    ids = set(range(1, c.n + 1))
    for two in map(set, combinations(sorted(ids), 2)):
        lost = [p for p, replicas in enumerate(groups) if two <= set(replicas)]
        if not two <= set(control) and suits(lost):
            return [it - 1 for it in two], min(ids - two) - 1, lost
    raise Harness("no suitable placement")
