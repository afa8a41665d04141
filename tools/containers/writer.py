"""A client that writes all the time, and checks that every acknowledged tuple is there once."""

import json
import random
import threading
import time

from pods import Pod

JOBS = "/v1/spaces/jobs/tuples/Job"
PATIENCE_SECONDS = 120


class Writer:
    def __init__(self, pods: list[Pod], token: str) -> None:
        self.pods = pods
        self.headers = {"Authorization": f"Bearer {token}"}
        self.saved = 0
        self.longest_seconds = 0.0
        self._stopping = threading.Event()

    def __enter__(self) -> None:
        self.longest_seconds = 0.0
        self._stopping.clear()
        self._thread = threading.Thread(target=self._write, daemon=True)
        self._thread.start()

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        has_given_up = not self._thread.is_alive()
        self._stopping.set()
        if failure is None:
            self._thread.join()
            assert not has_given_up, "a write was never acknowledged"
            assert sorted(self._stored_ids()) == list(range(self.saved)), "tuples lost or doubled"

    def insist(self, method: str, path: str, body: str | None = None, key: str = "") -> bytes:
        headers = self.headers | ({"Idempotency-Key": key} if key else {})
        end = time.monotonic() + PATIENCE_SECONDS
        while True:
            status, reply = random.choice(self.pods).send(method, path, body=body, headers=headers)
            if status == 200:
                return reply
            assert status in (0, 429, 503) and time.monotonic() < end, (status, reply)
            time.sleep(0.02)

    def _write(self) -> None:
        while not self._stopping.wait(0.02):
            began = time.monotonic()
            job = {"id": self.saved, "batch": "", "text": ""}
            self.insist("POST", JOBS, json.dumps([job]), f"job-{self.saved}")
            self.saved += 1
            self.longest_seconds = max(self.longest_seconds, time.monotonic() - began)

    def _stored_ids(self) -> list[int]:
        ids, path = [], JOBS
        while path:
            page = json.loads(self.insist("GET", path))
            ids += [job["id"] for job in page["tuples"]]
            path = page.get("next")
        return ids
