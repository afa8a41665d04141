#!/usr/bin/env python3
"""The two clients with which `tools/storms.sh pace` measures what paced runs cost their callers.

pace.py fresh PORT RATE SECONDS   sends lookups without stale=ok, and prints their delays
pace.py closure PORT FROM TO      closes and opens an edge, and prints how soon that shows
"""

import asyncio
import json
import statistics
import sys
import time

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Service:
    def __init__(self, port: int) -> None:
        self.port = port
        self.idle: list[Connection] = []

    async def call(self, request: str, body: str = "") -> bytes:
        reader, writer = (
            self.idle.pop() if self.idle else await asyncio.open_connection("127.0.0.1", self.port)
        )
        headers = f"Host: 127.0.0.1:{self.port}\r\nContent-Length: {len(body)}"
        writer.write(f"{request} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        reply = await reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        if head.split()[1] != b"200":
            sys.exit(f"{request}: {reply.decode()}")
        self.idle.append((reader, writer))
        return reply


async def fresh(service: Service, rate: int, seconds: int) -> list[float]:
    async def look_up(due: float) -> float:
        await service.call("GET /v1/route?from=1&to=2")
        return time.monotonic() - due

    start = time.monotonic()
    lookups = []
    for number in range(rate * seconds):
        due = start + number / rate
        if due > time.monotonic():
            await asyncio.sleep(due - time.monotonic())
        lookups.append(asyncio.create_task(look_up(due)))
    return await asyncio.gather(*lookups)


async def closure(service: Service, tail: int, head: int) -> list[float]:
    delays = []
    for word in ["closed", "open"] * 25:
        await asyncio.sleep(0.1)
        start = time.monotonic()
        receipt = json.loads(await service.call("POST /v1/traffic", f"{tail},{head},{word}"))
        await service.call(f"GET /v1/route?from=1&to=1&stale=ok&min_run={receipt['runs'][0]}")
        delays.append(time.monotonic() - start)
    return delays


def main() -> None:
    clients = {"fresh": fresh, "closure": closure}
    if len(sys.argv) != 5 or sys.argv[1] not in clients:
        sys.exit(__doc__)
    port, first, second = map(int, sys.argv[2:])
    delays = asyncio.run(clients[sys.argv[1]](Service(port), first, second))
    cuts = statistics.quantiles(delays, n=100, method="inclusive")
    print(f"The {sys.argv[1]} delay had a p50 of {cuts[49] * 1e3:.1f} ms, p99 {cuts[98] * 1e3:.1f}")


if __name__ == "__main__":
    main()
