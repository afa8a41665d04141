"""A second broker answers from its past, since it gets its metadata late or has been deposed. No
record may double, and no connector may stop over what that broker says."""

import contextlib
import signal
import socket
import socketserver
import threading
import time

from orders import Orders
from rig import Process, Rig, free_ports, require, run, until

FETCH = b"\0\1"
SECONDS_NAMES = b"2", b"raft-client-2"
NEVER_DEPOSED = "broker.session.timeout.ms=300000"
# Each reader asks a broker of its own choice for the topic's id.
READERS = 6


class MetadataRelay(socketserver.ThreadingTCPServer):
    """Stands before the controller, and can hold up the fetches by which a broker follows it,
    or else all that the second broker says."""

    daemon_threads = True

    def __init__(self, controller_port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.controller_port = controller_port
        self.flowing = threading.Event()
        self.flowing.set()
        self.hears_second = threading.Event()
        self.hears_second.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, near: socket.socket, _: object) -> None:
        controller = ("127.0.0.1", self.controller_port)
        with contextlib.suppress(OSError), socket.create_connection(controller) as far:
            threading.Thread(target=self.copy, args=(near, far, True), daemon=True).start()
            self.copy(far, near, False)

    def copy(self, source: socket.socket, target: socket.socket, asks: bool) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if asks and data[4:6] == FETCH:
                    self.flowing.wait()
                if asks and data[14 : 14 + int.from_bytes(data[12:14])] in SECONDS_NAMES:
                    self.hears_second.wait()
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def count_brokers(rig: Rig) -> int:
    return int(run(*rig.topics("count-brokers", "", 0)))


def start_brokers(
    rig: Rig, relay: MetadataRelay, more_settings: str = "", of_second: str = ""
) -> str:
    """Returns the second one's address."""
    plain, sasl = (f"127.0.0.1:{port}" for port in rig.ports[:2])
    control = f"127.0.0.1:{relay.server_address[1]}"
    rig.start_broker(
        f"""
        {more_settings}
        controller.quorum.voters=1@{control}
        advertised.listeners=PLAINTEXT://{plain},SASL_PLAINTEXT://{sasl},CONTROLLER://{control}
        """
    )
    # The first broker so gets the groups and the transactions.
    rig.admin("create-on", "stale", 1, "1")
    rig.admin("committed", "none")
    rig.produce("stale", [], "transact")
    second_plain, second = (f"127.0.0.1:{port}" for port in free_ports(2))
    listeners = f"PLAINTEXT://{second_plain},SASL_PLAINTEXT://{second}"
    settings = rig.folder / "second.properties"
    settings.write_text(
        f"""{(rig.folder / "broker.properties").read_text()}
        process.roles=broker
        node.id=2
        listeners={listeners}
        advertised.listeners={listeners}
        log.dirs={rig.folder}/second
        {of_second}
        """
    )
    rig.spawn_broker(settings)
    until("the second broker has joined", lambda: count_brokers(rig) == 2)
    return second


def stale_broker(shared: Rig) -> None:
    """A topic is made anew under paused readers. None may go on before its group is reset."""
    with shared.apart("lagging") as rig:
        relay = MetadataRelay(rig.ports[2])
        start_brokers(rig, relay, NEVER_DEPOSED)
        spaces = [Orders(rig, f"stale{it}", 0) for it in range(READERS)]

        def produce(wave: int, count: int) -> None:
            rig.produce("stale", (f'{it}\t{{"key":{it},"number":{wave}}}' for it in range(count)))

        def reader(orders: Orders) -> Process:
            patient = "session.timeout.ms=45000"
            return orders.connector("in", "Order", "--topic", "stale", settings=patient)

        produce(1, 10)
        readers = [reader(it) for it in spaces]
        for orders in spaces:
            orders.admin("watch-group", 10)
        for it in readers:
            it.child.send_signal(signal.SIGSTOP)
        relay.flowing.clear()
        # A fetch that was open has ended by then.
        time.sleep(2)
        rig.admin("delete", "stale")
        rig.admin("create-on", "stale", 1, "1")
        produce(2, 30)
        for it in readers:
            it.child.send_signal(signal.SIGCONT)
        time.sleep(10)
        relay.flowing.set()
        time.sleep(5)

        for orders, first in zip(spaces, readers, strict=True):
            first.child.kill()
            reader(orders).require_refusal("made again")
            require(orders.count("Order", "number=2") == 0, "it read on without a reset")
            orders.admin("reset-group", 0, "stale")
            reader(orders)
        produce(3, 1)
        for orders in spaces:
            orders.admin("watch-group", 31)
            require(orders.count("Order", "number=2") == 30, "records were lost or doubled")


def stale_first_batch(shared: Rig) -> None:
    """New groups begin at the lagging broker, just after their topic was made anew."""
    with shared.apart("lagging-start") as rig:
        relay = MetadataRelay(rig.ports[2])
        second = start_brokers(rig, relay, NEVER_DEPOSED)
        rig.admin("create-on", "stale.readers", 1, "1")
        rig.admin("configure", "stale.readers", 0, "cleanup.policy=compact")
        spaces = [Orders(rig, f"early{it}", 0) for it in range(READERS)]
        relay.flowing.clear()
        time.sleep(2)
        rig.admin("delete", "stale")
        rig.admin("create-on", "stale", 1, "1")
        rig.produce("stale", (f'{it}\t{{"key":{it},"number":2}}' for it in range(30)))
        flags = "--topic", "stale", "--kafka", second
        readers = [it.connector("in", "Order", *flags) for it in spaces]
        for reader in readers:
            until("it has joined", lambda: reader.said("Working on") or reader.said("waiting"))
        time.sleep(10)
        relay.flowing.set()
        time.sleep(5)
        rig.produce("stale", ['0\t{"key":0,"number":3}'])
        for orders, reader in zip(spaces, readers, strict=True):
            orders.await_count(reader, 1, "Order", "number=3")
            require(orders.count("Order", "number=2") == 30, "records were lost or doubled")


def deposed_broker(shared: Rig) -> None:
    """Connectors start at a broker that still takes itself for their partitions' leader."""
    with shared.apart("deposed") as rig:
        relay = MetadataRelay(rig.ports[2])
        second = start_brokers(rig, relay)
        resumed, skipped, sink = (Orders(rig, f"deposed-{it}", 0) for it in ("in", "set", "out"))

        def create(topic: str, partitions: int, *replicas: str) -> None:
            rig.admin("create-on", topic, partitions, *replicas)
            if "." in topic:
                rig.admin("configure", topic, 0, "cleanup.policy=compact")

        def send(count: int) -> None:
            sink.blackboard("write", "Order", f'{{"key":1,"number":{count}}}')
            until("it has left", lambda: writer.require_alive() or sink.count() == 0)

        for orders in resumed, skipped:
            create(orders.name, 1, "2", "1")
            create(orders.name + ".readers", 1, "1")
            orders.order(10)
        create(sink.name, 1, "1")
        create(sink.name + ".progress", 4, "2", "1")
        resumed.read_until(10)
        writer = sink.connector("out")
        send(1)
        writer.stop(signal.SIGTERM)

        relay.hears_second.clear()
        until("the second broker is deposed", lambda: count_brokers(rig) == 1)
        resumed.order(10)
        resumed.read_until(20)
        skipped.order(10)
        skipped.reset(15)
        writer = sink.connector("out")
        send(2)
        send(3)
        # This leaves a batch open.
        sink.admin("configure", 0, "max.message.bytes=70")
        sink.blackboard("write", "Order", '{"key":1,"number":4}')
        writer.require_refusal("larger than")
        sink.admin("configure", 0, "max.message.bytes=100000")

        readers = [it.connector("in", "Order", "--kafka", second) for it in (resumed, skipped)]
        writer = sink.connector("out", "Order", "--kafka", second)
        for connector in *readers, writer:
            until("it has joined", lambda: connector.said("Working on"))
        time.sleep(15)
        relay.hears_second.set()
        for orders, reader, count in zip((resumed, skipped), readers, (21, 6), strict=True):
            orders.order(1)
            orders.await_count(reader, count)
            require(orders.count() == count, "records were doubled")
        send(5)
        require(len(list(rig.dump(sink.name, 5))) == 5, "tuples were sent twice")
