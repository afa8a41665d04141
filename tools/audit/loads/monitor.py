"""Asks every node how it is, as a monitoring system does."""

import itertools
from functools import partial

from calls import Caller

PATHS = "/health", "/ready", "/metrics", "/v1/cluster"


class Monitor:
    def __init__(self, options, recorder):
        self.options, self.recorder = options, recorder
        self.caller = Caller(options.http, recorder)

    def prepare(self):
        pass

    def steps(self):
        pairs = itertools.product(self.options.http, PATHS)
        return [(partial(self.ask, *pair), 1) for pair in pairs]

    def ask(self, server, path):
        tried, got = self.caller.send(server, "GET", path, None, None, timeout=10)
        healthy = got.get("healthy") if isinstance(got, dict) else None
        self.recorder.add("monitor", path=path, healthy=healthy, **tried)

    def finish(self):
        pass
