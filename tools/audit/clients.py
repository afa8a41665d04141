"""Runs every workload, each in a process of its own, against any cluster."""

import gc
import multiprocessing
import os
import random
import signal
import threading
import time
import traceback

import commands
from loads.almanac import Almanac
from loads.ballots import Ballots
from loads.bank import Bank
from loads.bookings import Bookings
from loads.books import Books
from loads.cascade import Cascade
from loads.dials import Dials
from loads.diary import Diary
from loads.doubts import Doubts
from loads.fleet import Fleet
from loads.java import Java
from loads.jobs import Jobs, JobsInOrder, JobsInRuns, JobsWithRetries
from loads.latecomers import Latecomers
from loads.leavers import Leavers
from loads.monitor import Monitor
from loads.movers import Movers
from loads.parcels import Parcels
from loads.pots import Pots
from loads.quitters import Quitters
from loads.relay import Relay
from loads.releases import Releases
from loads.restores import Restores
from loads.roads import Roads
from loads.rush import Lookups, Rush
from loads.shapes import Diners, Rides, Words
from loads.silent import Silent, SilentInRuns
from loads.tickets import Tickets
from loads.tills import Tills
from loads.town import Town
from loads.transit import Transit
from loads.upgrades import Upgrades
from loads.waits import Shop, Tellers
from record import Recorder, now

WORKLOADS = [Bank, Dials, Diners, Jobs, Lookups, Monitor, Parcels, Pots, Relay, Rides]
WORKLOADS += [Releases, Roads, Rush, Shop, Tellers, Upgrades, Words]
WORKLOADS += [Ballots, Cascade, Java, JobsInRuns, Restores, Silent, SilentInRuns, Tickets, Tills]
WORKLOADS += [Fleet, Movers, Quitters, Town]
# These need this release, so they wait for the upgrade's end where an earlier one begins.
CURRENT = [Bookings, Books, Diary, JobsInOrder, JobsWithRetries, Latecomers, Leavers, Transit]
CURRENT += [Almanac, Doubts]
WORKLOADS += CURRENT
# With --slow, a step without a pause must get one, and a rare step must still happen.
STEP_SECONDS, LONG_PAUSE_SECONDS = 0.15, 5


def run(options):
    """The load ends after its minutes, or on SIGUSR1. The last reads need a working cluster."""
    options.record.mkdir(parents=True)
    forks = multiprocessing.get_context("fork")
    late = [] if commands.is_current(options) else CURRENT
    ready, stop = forks.Barrier(len(WORKLOADS) - len(late) + 1), forks.Event()
    late_ready = forks.Barrier(len(late) + 1)
    told = []
    signal.signal(signal.SIGUSR1, lambda *_: told.append(True))
    processes = []

    def start(kinds, barrier, mark):
        for kind in kinds:
            arguments = kind, options, barrier, stop
            processes.append(forks.Process(target=work, args=arguments, daemon=True))
            processes[-1].start()
        barrier.wait()
        (options.record / mark).touch()

    start([kind for kind in WORKLOADS if kind not in late], ready, "started")
    while not commands.is_current(options):
        time.sleep(0.1)
    start(late, late_ready, "all-started")
    print(f"The clients are running, with seed {options.seed}.", flush=True)
    end = now() + options.minutes * 60
    while now() < end and not told:
        time.sleep(0.1)
    stop.set()
    for process in processes:
        process.join()
    print("The clients are done.", flush=True)
    return int(any(process.exitcode for process in processes))


def work(kind, options, ready, ended):
    signal.signal(signal.SIGTERM, lambda *_: os._exit(1))
    random.seed(f"{options.seed} {kind.__name__}")
    recorder = Recorder(options.record, kind.__name__.lower())
    # The rush keeps a timetable, so it goes before the commands that the others start.
    os.nice(0 if kind in (Rush, Lookups) else 5)
    # Every wait on the processes' own event takes one lock, for which all threads would queue.
    stop = threading.Event()
    threading.Thread(target=lambda: ended.wait() and stop.set(), daemon=True).start()

    def guarded(step):
        try:
            step()
        except Exception:
            recorder.add("stuck", workload=kind.__name__, why=traceback.format_exc())
            return False
        return True

    def loop(step, pause):
        if kind not in (Rush, Lookups, Monitor):
            pause += (options.slow - 1) * (min(pause, LONG_PAUSE_SECONDS) + STEP_SECONDS)
        while guarded(step) and not stop.wait(random.uniform(0, 2 * pause)):
            pass

    try:
        load = kind(options, recorder)
        load.prepare()
    except Exception:
        ready.abort()
        raise
    # Searching millions of prepared rows for garbage would stall the load.
    gc.freeze()
    ready.wait()

    def repeat(due_by):
        while load.caller.repeat_one(due_by):
            pass

    steps = load.steps() + [(lambda: repeat(now()), 0.05)] * 2
    run_all([lambda step=step: loop(*step) for step in steps])
    run_all([lambda: guarded(lambda: repeat(float("inf")))] * 8)
    if guarded(load.finish):
        recorder.add("finished", workload=kind.__name__)


def run_all(bodies):
    threads = [threading.Thread(target=body, daemon=True) for body in bodies]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
