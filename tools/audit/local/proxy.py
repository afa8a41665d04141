"""The network between the nodes: a proxy at each one's advertised address, which can hold bytes."""

import multiprocessing
import os
import socket
import struct
import threading
import time
from contextlib import suppress
from functools import cache
from pathlib import Path

LOOPBACK = "127.0.0.1"


class Network:
    """Each proxy is a process, since one Python process cannot carry all the nodes' traffic."""

    def __init__(self, processes):
        """processes() gives the pid of each running process that can be cut off, by its name."""
        self.processes, self.pipes = processes, []

    def cut(self, pairs, delay=None):
        """From now on nothing passes from the first of a pair to the second, or only late."""
        for pipe in self.pipes:
            pipe.send((self.processes(), frozenset(pairs), delay))
        for pipe in self.pipes:
            pipe.recv()

    def heal(self):
        self.cut([])

    def expose(self, name, port, real_port):
        ours, theirs = multiprocessing.Pipe()
        self.pipes.append(ours)

        def serve():
            ours.close()
            with suppress(EOFError, KeyboardInterrupt):
                Proxy().serve(listener, theirs, name, real_port)

        with socket.create_server((LOOPBACK, port), backlog=256) as listener, theirs:
            multiprocessing.get_context("fork").Process(target=serve, daemon=True).start()


class Proxy:
    def __init__(self):
        self.pids, self.cuts, self.delay = {}, frozenset(), None
        self.search = threading.Lock()
        self.owners, self.searched_at = {}, 0

    def serve(self, listener, orders, name, real_port):
        def accept():
            while True:
                spawn(self.carry, listener.accept()[0], name, real_port)

        spawn(accept)
        while True:
            self.pids, self.cuts, self.delay = orders.recv()
            orders.send("done")

    def carry(self, near, target, real_port):
        # Finding the owner is slow enough to make a greeting late, so it is left until a cut.
        source = cache(lambda: self.owner(near))

        def inward():
            return source(), target

        def outward():
            return target, source()

        with near, suppress(OSError):
            self.hold(inward)
            with socket.create_connection((LOOPBACK, real_port)) as far:
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                back = spawn(self.pump, far, near, outward)
                self.pump(near, far, inward)
                back.join()

    def pump(self, reader, writer, direction):
        with suppress(OSError):
            while data := reader.recv(1 << 18):
                self.hold(direction)
                writer.sendall(data)
        # A cut also hides that the other end has closed.
        with suppress(OSError):
            self.hold(direction)
        with suppress(OSError):
            writer.shutdown(socket.SHUT_RDWR)

    def hold(self, direction):
        while self.cuts and direction() in self.cuts:
            if delay := self.delay:
                return time.sleep(delay)
            time.sleep(0.02)

    def owner(self, accepted):
        """The name of the process at the other end, or None for a client that is never cut off."""
        asked_at, link = time.monotonic(), f"socket:[{peer_inode(accepted)}]"
        # One search serves all who wait. With one each, a burst of connections would time out
        # before their greetings, and be made again for ever.
        with self.search:
            if link not in self.owners and self.searched_at < asked_at:
                self.searched_at = time.monotonic()
                processes = self.pids.items()
                self.owners = {file: name for name, pid in processes for file in open_files(pid)}
            return self.owners.get(link)


def peer_inode(accepted):
    """Asks the kernel about one connection, as sock_diag(7) describes."""
    address = socket.inet_aton(LOOPBACK)
    ports = struct.pack("!HH", accepted.getpeername()[1], accepted.getsockname()[1])
    request = struct.pack("BBxxI", socket.AF_INET, socket.IPPROTO_TCP, 0xFFFFFFFF) + ports
    request += struct.pack("16s16sI8s", address, address, 0, b"\xff" * 8)
    netlink_sock_diag, sock_diag_by_family, request_flag = 4, 20, 1
    header = struct.pack("IHHII", 16 + len(request), sock_diag_by_family, request_flag, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, netlink_sock_diag) as kernel:
        kernel.send(header + request)
        reply = kernel.recv(4096)
    if struct.unpack_from("H", reply, 4)[0] != sock_diag_by_family:
        raise OSError("the kernel does not know the connection")
    return struct.unpack_from("I", reply, 16 + 68)[0]


def open_files(pid):
    files = set()
    with suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(OSError):
                files.add(os.readlink(descriptor))
    return files


def spawn(body, *arguments):
    thread = threading.Thread(target=body, args=arguments, daemon=True)
    thread.start()
    return thread
