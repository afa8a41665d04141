#!/usr/bin/env python3
"""Compares rules for leads and replicas on machines whose time is stolen. It needs numpy.

  replay-thefts.py thousand|fewer|billions RULE...     a rule is name=value,... from the class Rule

Theft drifts as in noisy.py. A share of a run waits whenever one of its steps meets a stopped
machine, and a stage waits for its last share. journal/leads-by-expected-time.md has the fit to
real runs. It prints the means over some draws of ten minutes, with times in ms.
"""

import dataclasses
import sys

import numpy as np

STEP_SECONDS = 0.5
STEPS = 1200
DRAWS = 12
RUNS_PER_STEP = 3


@dataclasses.dataclass
class Cluster:
    machines: int
    nodes_per_machine: int
    cores: int
    median_theft: float
    tiers: list[tuple[int, int]]  # The partitions of each, and their ms of computing
    services: int


CLUSTERS = {
    "thousand": Cluster(50, 20, 8, 0.085, [(2, 2), (169, 2), (46, 3), (23, 3), (11, 4), (5, 5)], 4),
    "fewer": Cluster(50, 20, 8, 0.085, [(2, 2), (50, 12), (9, 10), (3, 12)], 4),
    "billions": Cluster(
        48, 1, 5, 0.065, [(2, 15), (126, 34), (40, 12), (20, 15), (10, 25), (5, 30), (2, 30)], 8
    ),
}


@dataclasses.dataclass
class Rule:
    leads: str = "verdict"  # or "stay", or "gain"
    weight: float = 0.25  # Of a checkup in the average by which leads move
    gain: float = 1.3  # How many times as quick a follower must be
    rest: float = 60  # Seconds after which a lead goes home for no gain
    handover: float = 60  # What one costs a run, in ms, beside the stops that it meets
    cold: float = 20  # What a node adds to each share for its first 15 s as a leader, in ms
    blind: int = 0  # 1 if only leaders and those that limp know their loss
    hopeful: int = 0  # 0 if the average over ten seconds must promise the gain too
    wide: float = 0.4  # The loss that a coordinator bears
    robbed: float = 1  # Replicas flee once most of a group's lose this much
    quiet: float = 0.125
    copies: int = 3  # In five seconds
    copy: float = 20  # What one costs a run, in ms
    minutes: float = 1  # In which the slow part of the theft drifts


class Replay:
    def __init__(self, cluster: Cluster, rule: Rule, seed: int) -> None:
        self.cluster, self.rule = cluster, rule
        self.weather, self.dice = np.random.default_rng(seed), np.random.default_rng(seed + 100)
        sizes = [count for count, _ in cluster.tiers]
        self.tier = np.repeat(range(len(sizes)), sizes)
        self.starts = np.cumsum([0] + sizes[:-1])
        self.work = np.array([ms for _, ms in cluster.tiers])[self.tier]
        self.all = np.arange(len(self.tier))
        self.is_small = (self.tier != 1) | (cluster.nodes_per_machine > 1)
        first = 3 * self.all % cluster.machines
        turn = 3 * self.all // cluster.machines
        self.replicas = (first[:, None] + (turn[:, None] + np.arange(3)) % 3) % cluster.machines
        self.lead = np.zeros(len(self.all), int)
        self.moved_at = np.full(len(self.all), -1e9)
        self.drifts = self.weather.normal(size=(2, cluster.machines + cluster.services))
        self.lately, self.lasting = np.zeros((2, cluster.machines))
        self.ill, self.well = np.zeros((2, len(self.all), 3))
        self.limps = np.zeros((len(self.all), 3), bool)
        self.led_seconds = np.tile(
            [99.0 if cluster.nodes_per_machine == 1 else 0.0], self.ill.shape
        )
        self.led_seconds[:, 0] = 99
        self.handovers = self.copies = 0

    def drift(self) -> np.ndarray:
        kept = np.exp(-STEP_SECONDS / np.array([[60 * self.rule.minutes], [1.5]]))
        noise = self.weather.normal(size=self.drifts.shape)
        self.drifts = kept * self.drifts + np.sqrt(1 - kept**2) * noise
        drift = 0.84 * self.drifts[0] + 0.55 * self.drifts[1]
        return np.clip(self.cluster.median_theft * np.exp(1.22 * drift), 0.005, 0.7)

    def stops(self, theft: np.ndarray, steps: int) -> np.ndarray:
        met = self.dice.binomial(steps, theft, (RUNS_PER_STEP, *theft.shape))
        return self.dice.gamma(met, 5 / (1 - theft))

    def leaders(self) -> np.ndarray:
        return self.replicas[self.all, self.lead]

    def crowding(self, more: int = 0) -> np.ndarray:
        if self.cluster.nodes_per_machine > 1:
            return np.ones(self.cluster.machines)
        leads = np.bincount(self.leaders()[self.tier == 1], minlength=self.cluster.machines)
        return 1 + (leads + more) / self.cluster.cores

    def judge(self, read: np.ndarray) -> None:
        """The verdicts of 0.7.0."""
        theft = read[self.replicas]
        if self.rule.blind:
            theft = np.where(self.limps | (np.arange(3) == self.lead[:, None]), theft, 0)
        longer = 100 * theft / (1 - theft)
        theirs = np.maximum(np.roll(longer, 1, 1), np.roll(longer, 2, 1))
        lag = (longer - theirs) / (15 + 0.5 * theirs)
        if self.cluster.nodes_per_machine > 1:
            lag[(theft < 0.45) & ~self.limps] = 0
        self.ill = np.where(lag >= 1, self.ill + STEP_SECONDS, 0)
        self.well += np.where(lag >= 1, 0, np.where(lag >= 0.5, 0.1, 1) * STEP_SECONDS)
        self.well[self.ill >= 1] = 0
        self.limps = (self.limps & (self.well < 10)) | (self.ill >= 1)

    def choose_leaders(self, seconds: float) -> np.ndarray:
        rule, before = self.rule, self.lead.copy()
        unchanged = np.ones(self.cluster.machines, bool)
        is_leader = np.arange(3) == self.lead[:, None]
        crowded = (self.tier == 1)[:, None] | (rule.leads == "verdict")
        crowding = np.where(
            is_leader, self.crowding()[self.replicas], self.crowding(1)[self.replicas]
        )
        theft = self.lately[self.replicas]
        if rule.blind:
            theft = np.where(self.limps | is_leader, theft, 0)
        if not rule.hopeful:
            theft = np.where(is_leader, theft, np.maximum(theft, self.lasting[self.replicas]))
        burden = np.where(crowded, crowding, 1) / (1 - theft)
        own = burden[self.all, self.lead]
        if rule.leads == "verdict":
            best = np.where(self.limps | is_leader, np.inf, burden).argmin(1)
            goes = self.limps[self.all, self.lead] & (burden[self.all, best] < own)
            home = ~self.limps[:, 0]
        else:
            best = burden.argmin(1)
            goes = (burden[self.all, best] * rule.gain < own) & (rule.leads == "gain")
            goes &= theft[self.all, self.lead] - theft[self.all, best] >= 0.1
            rested = seconds - self.moved_at >= rule.rest
            home = rested & (theft[:, 0] < theft[self.all, self.lead] + 0.05)
            home |= burden[:, 0] * rule.gain < own
        goes[0] &= theft[0, self.lead[0]] >= rule.wide
        home[0] &= rule.leads == "verdict" or rule.wide == 0
        wanted = np.where(goes, best, np.where(home, 0, self.lead))
        for i in np.flatnonzero(wanted != self.lead):
            pair = self.replicas[i, [self.lead[i], wanted[i]]]
            if self.is_small[i] or unchanged[pair].all():
                unchanged[pair] &= self.is_small[i]
                self.lead[i], self.moved_at[i] = wanted[i], seconds
        self.handovers += np.sum(self.lead != before)
        return self.lead != before

    def flee(self) -> np.ndarray:
        fled = np.zeros(len(self.all), bool)
        second = np.median(self.lasting[self.replicas], 1)
        quiet = np.flatnonzero(self.lasting < self.rule.quiet)
        needy = [i for i in np.argsort(-second) if self.is_small[i]][: self.rule.copies]
        for i in needy:
            free = np.setdiff1d(quiet, self.replicas[i])
            if second[i] >= self.rule.robbed and len(free):
                theft = np.where(np.arange(3) == self.lead[i], -1, self.lasting[self.replicas[i]])
                held = np.bincount(self.replicas.ravel(), minlength=self.cluster.machines)
                self.replicas[i, theft.argmax()] = free[held[free].argmin()]
                self.limps[i, theft.argmax()], fled[i] = False, True
                self.led_seconds[i, theft.argmax()] *= self.cluster.nodes_per_machine == 1
        self.copies += fled.sum()
        return fled

    def runs(self, theft: np.ndarray, handed: np.ndarray, fled: np.ndarray) -> np.ndarray:
        leaders = self.leaders()
        own = theft[leaders]
        followers = [theft[self.replicas[self.all, (self.lead + k) % 3]] for k in (1, 2)]
        crowding = np.where(self.tier == 1, self.crowding()[leaders], 1)
        share = 8 + self.work * crowding / (1 - own) + self.stops(own, 4)
        share += np.minimum(*(self.stops(each, 2) for each in followers))
        worst = theft[self.replicas].max(1)
        self.led_seconds[self.all, self.lead] += STEP_SECONDS
        share += self.rule.cold * (self.led_seconds[self.all, self.lead] < 15)
        costs = self.dice.exponential(handed * self.rule.handover + fled * self.rule.copy)
        costs += handed * self.stops(worst, 2)[0]
        share += self.dice.exponential(6, share.shape)
        stages = np.maximum.reduceat(share, self.starts, 1)
        # Moves at one moment stall all runs in flight together.
        stall = max(0, (share[0] + costs - stages[0, self.tier]).max(), 300 * handed[0])
        stages[:, 0] += stall * np.linspace(1, 0.5, RUNS_PER_STEP)
        stages += self.stops(np.full(len(self.starts), own[0]), 2)
        served = theft[self.cluster.machines :]
        shown = (35 + 10 / (1 - served) + self.stops(served, 3)).max(1)
        gathered = self.dice.random(RUNS_PER_STEP) * np.maximum(125, 1.25 * stages.max(1))
        return np.array([stages[:, 1], stages.sum(1), gathered + stages.sum(1) + shown])

    def play(self) -> list[float]:
        times = []
        read = np.zeros(self.cluster.machines)
        for step in range(STEPS):
            self.lately += self.rule.weight * (read - self.lately)
            self.lasting += 0.05 * (read - self.lasting)
            self.judge(read)
            handed = self.choose_leaders(step * STEP_SECONDS)
            fled = self.flee() if step % 10 == 0 else np.zeros(len(self.all), bool)
            theft = self.drift()
            times.append(self.runs(theft, handed, fled))
            read = self.dice.binomial(48, theft[: self.cluster.machines]).clip(0, 44) / 48
        subtrees, chain, fresh = np.concatenate(times[60:], 1)
        minutes = STEPS * STEP_SECONDS / 60
        tail = np.percentile(fresh, 99, weights=chain, method="inverted_cdf")
        moves = [self.handovers / minutes, self.copies / minutes]
        return [subtrees.mean(), chain.mean(), fresh.mean(), tail, *moves]


def parse(words: str) -> Rule:
    pairs = (word.split("=") for word in words.split(","))
    types = {field.name: field.type for field in dataclasses.fields(Rule)}
    return Rule(**{name: types[name](value) for name, value in pairs})


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in CLUSTERS:
        sys.exit(__doc__)
    print("subtrees    chain    fresh      p99  leads/min copies/min")
    for words in sys.argv[2:]:
        draws = [Replay(CLUSTERS[sys.argv[1]], parse(words), seed).play() for seed in range(DRAWS)]
        print(*(f"{figure:8.0f}" for figure in np.mean(draws, 0)), "  ", words, flush=True)
