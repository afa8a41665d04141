"""A job queue whose workers finish, dawdle past their lease, renew, give back or vanish."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from loads.space import SpaceLoad, until

LEASE_MS = 1000
WORKERS = 6
ATTEMPTS, FIRST_PAUSE_MS = 3, 300
JOB_BAG = "rules.bag(Job.class, ids, Job::id)"


class Jobs(SpaceLoad):
    name, prefix = "jobs", "job"
    program = "examples/Jobs.java"
    adding_pause = 0.2
    habits = ("finish",) * 12 + ("dawdle", "renew", "release", "vanish")

    def steps(self):
        return [(self.add, self.adding_pause)] + [(self.work, 0.01)] * WORKERS

    def add(self):
        ids = [next(self.ids) for _ in range(3)]
        self.write(
            f"{self.prefix}.add", "Job", [{"id": n, "batch": f"b{n % 3}", "text": "é"} for n in ids]
        )

    def work(self, habits: list[str] | None = None) -> None:
        path = f"{self.space}/tuples/Job/lease?lease_ms={LEASE_MS}&wait_ms=300"
        got = self.caller.keyed(f"{self.prefix}.lease", "POST", path, lease_ms=LEASE_MS)["got"]
        if not got["tuples"]:
            return
        job, lease, habit = got["tuples"][0], got["lease"], random.choice(habits or self.habits)

        def settle(verb, query="", sent=None, **notes):
            path = f"{self.space}/leases/{lease}/{verb}{query}"
            notes |= {"job": job["id"], "lease": lease, "answers": (200, 404)}
            return self.caller.call(f"{self.prefix}.{verb}", "POST", path, sent, **notes)

        if habit == "release":
            settle("release")
        if habit == "renew":
            time.sleep(LEASE_MS / 2000)
            settle("renew", f"?lease_ms={LEASE_MS}", lease_ms=LEASE_MS)
            time.sleep(LEASE_MS / 1500)
        if habit == "dawdle":
            time.sleep(LEASE_MS / 1000 * random.uniform(0.9, 1.5))
        if habit != "vanish":
            # The result names its lease, which shows whose completion counted.
            result = {"id": job["id"], "batch": job["batch"], "sha256": lease}
            for _ in range(random.choice([1, 1, 1, 2])):
                settle("complete", sent={"Result": [result]})

    def ended(self) -> int:
        return self.get(f"{self.prefix}.count", "Done/count")["got"]["count"]

    def finish(self):
        added = next(self.ids) - 1

        def emptied():
            self.work(["finish"])
            return self.ended() >= added

        try:
            # The faults leave more jobs than one worker could do in time.
            with ThreadPoolExecutor(WORKERS) as pool:
                list(pool.map(until, [emptied] * WORKERS, ["the last job's result"] * WORKERS))
            self.settle(f"{self.prefix}.await")
        finally:
            self.scan(f"{self.prefix}.done", "Done")
            self.scan(f"{self.prefix}.progress", "Progress")
            self.scan(f"{self.prefix}.left", "Job")


class JobsInRuns(Jobs):
    name, prefix = "run-jobs", "run-job"

    def source(self):
        return super().source().replace("(Rules rules) {", "(Rules rules) { rules.inRuns();")


class JobsInOrder(Jobs):
    name, prefix = "ordered-jobs", "ordered-job"
    adding_pause = 1

    def source(self) -> str:
        ordered = "rules.bag(Job.class, batches, Job::batch).leasedInOrder()"
        return super().source().replace(JOB_BAG, ordered)


class JobsWithRetries(Jobs):
    name, prefix = "retried-jobs", "retried-job"
    adding_pause = 1
    habits = ("finish", "release", "vanish") * 2 + ("dawdle", "renew")

    def source(self) -> str:
        retry = f""".retry({ATTEMPTS}, java.time.Duration.ofMillis({FIRST_PAUSE_MS}),
            rules.bag(Failed.class, ids, Failed::id), job -> new Failed(job.id()))"""
        source = super().source().replace(JOB_BAG, JOB_BAG + retry)
        return source.replace("@Override", "public record Failed(long id) {} @Override")

    def ended(self) -> int:
        return super().ended() + self.get(f"{self.prefix}.count", "Failed/count")["got"]["count"]

    def finish(self) -> None:
        try:
            super().finish()
        finally:
            self.scan(f"{self.prefix}.failed", "Failed")
