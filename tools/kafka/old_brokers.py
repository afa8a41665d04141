"""The oldest brokers that the connectors support."""

import itertools
import signal
import threading

import connector_mishaps
import log_mishaps
from orders import Orders
from rig import OLDEST_BROKER, OLDEST_WITH_NEW_PROTOCOL, Rig, require, until

JOINS = 4


def oldest_broker(shared: Rig) -> None:
    """These cases ask all kinds of questions that a connector has. `--broker` runs the rest."""
    with shared.apart("oldest") as rig:
        rig.start_broker(version=OLDEST_BROKER)
        log_mishaps.transactions(rig, "oldest-transactions")
        log_mishaps.remade_topic(rig, "oldest-remade")
        connector_mishaps.lost_progress(rig, "oldest-sink")


def busy_joins(shared: Rig) -> None:
    """Such a broker refuses a commit that crosses a change of its member's epoch."""
    with shared.apart("joining") as rig:
        rig.start_broker(version=OLDEST_WITH_NEW_PROTOCOL)
        orders = Orders(rig, "joined", 12)
        producer, numbers, over = rig.producer(orders.name), itertools.count(), threading.Event()

        def feed() -> None:
            while not over.wait(0.01):
                some = itertools.islice(numbers, 12)
                producer.write(f'{it}\t{{"key":{it},"number":0}}' for it in some)

        first = orders.connector(settings="group.protocol=consumer")
        feeder = threading.Thread(target=feed)
        feeder.start()
        try:
            orders.await_count(first, 1000)
            for _ in range(JOINS):
                second = orders.connector(settings="group.protocol=consumer")
                until("it has joined", lambda: second.require_alive() or second.said("Working on"))
                second.stop(signal.SIGTERM)
                first.require_alive()
        finally:
            over.set()
            feeder.join()
        producer.finish()
        sent = next(numbers)
        orders.await_count(first, sent)
        require(orders.count() == sent, "records were doubled")
