"""A topic is made anew while a second broker gets its metadata late. No record may double, and no
reader may go on before its group is reset."""

import contextlib
import signal
import socket
import socketserver
import threading
import time

from orders import Orders
from rig import Process, Rig, free_ports, require

FETCH = b"\0\1"
# Each reader asks a broker of its own choice for the topic's id.
READERS = 6


class MetadataRelay(socketserver.ThreadingTCPServer):
    """Stands before the controller, and can hold up the fetches by which a broker follows it."""

    daemon_threads = True

    def __init__(self, controller_port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.controller_port = controller_port
        self.flowing = threading.Event()
        self.flowing.set()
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
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)


def start_brokers(rig: Rig, relay: MetadataRelay) -> None:
    plain, sasl = (f"127.0.0.1:{port}" for port in rig.ports[:2])
    control = f"127.0.0.1:{relay.server_address[1]}"
    rig.start_broker(
        f"""
        broker.session.timeout.ms=300000
        controller.quorum.voters=1@{control}
        advertised.listeners=PLAINTEXT://{plain},SASL_PLAINTEXT://{sasl},CONTROLLER://{control}
        """
    )
    # The first broker so gets the groups.
    rig.admin("create-on", "stale", 1)
    rig.admin("committed", "none")
    listeners = "PLAINTEXT://127.0.0.1:{},SASL_PLAINTEXT://127.0.0.1:{}".format(*free_ports(2))
    settings = rig.folder / "second.properties"
    settings.write_text(
        f"""{(rig.folder / "broker.properties").read_text()}
        process.roles=broker
        node.id=2
        listeners={listeners}
        advertised.listeners={listeners}
        log.dirs={rig.folder}/second
        """
    )
    rig.spawn_broker(settings)
    rig.admin("await-brokers", "", 2)


def stale_broker(shared: Rig) -> None:
    with shared.apart("lagging") as rig:
        relay = MetadataRelay(rig.ports[2])
        start_brokers(rig, relay)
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
        rig.admin("create-on", "stale", 1)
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
