"""One page in headless Chromium, driven through the DevTools protocol on a pair of pipes."""

import json
import os
import subprocess
import tempfile
import time
from typing import Any

PATIENCE_SECONDS = 40

# Chromium reads commands from descriptor 3, and replies on 4.
LAUNCH = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null', "sh"]
OPTIONS = [
    "--headless",
    "--remote-debugging-pipe",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--log-level=3",
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


def find(selector: str) -> str:
    """JavaScript for the first element that matches."""
    return f"document.querySelector({json.dumps(selector)})"


class Browser:
    def __init__(self, width: int = 1280, height: int = 900) -> None:
        self.profile = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        self.process = subprocess.Popen(
            [*LAUNCH, *OPTIONS, f"--user-data-dir={self.profile.name}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.unread = b""
        self.calls = 0
        self.tab: dict[str, str] = {}
        target = self.call("Target.createTarget", url="about:blank")
        self.tab = self.call("Target.attachToTarget", flatten=True, **target)
        screen = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.call("Emulation.setDeviceMetricsOverride", **screen)
        # A secured cluster makes its own authority, which a new profile does not know.
        self.call("Security.setIgnoreCertificateErrors", ignore=True)

    def __enter__(self) -> "Browser":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait(PATIENCE_SECONDS)
        self.profile.cleanup()

    def call(self, method: str, **params: object) -> dict[str, Any]:
        self.calls += 1
        command = {"id": self.calls, "method": method, "params": params, **self.tab}
        self.process.stdin.write(json.dumps(command).encode() + b"\0")
        self.process.stdin.flush()
        while (reply := self._receive()).get("id") != self.calls:
            pass
        if "error" in reply:
            raise RuntimeError(f"{method}: {reply['error']}")
        return reply["result"]

    def _receive(self) -> dict[str, Any]:
        while b"\0" not in self.unread:
            if not (more := self.process.stdout.read1()):
                raise RuntimeError("chromium has ended, or is not on the PATH")
            self.unread += more
        message, self.unread = self.unread.split(b"\0", 1)
        return json.loads(message)

    def send_token(self, token: str) -> None:
        """Sends it with each request, as a browser does once its password prompt is answered."""
        self.call("Network.enable")
        self.call("Network.setExtraHTTPHeaders", headers={"Authorization": f"Bearer {token}"})

    def open(self, url: str) -> None:
        if failure := self.call("Page.navigate", url=url).get("errorText"):
            raise RuntimeError(failure)
        self.need("location.host && document.readyState === 'complete'")

    def run(self, expression: str) -> Any:
        """The value of a JavaScript expression."""
        reply = self.call("Runtime.evaluate", expression=expression, returnByValue=True)
        if "exceptionDetails" in reply:
            raise RuntimeError(f"{expression}: {reply['result']}")
        return reply["result"].get("value")

    def soon(self, condition: str, seconds: float = 10) -> bool:
        """Whether a JavaScript expression comes true in time."""
        deadline = time.monotonic() + seconds
        while not self.run(f"Boolean({condition})"):
            if time.monotonic() > deadline:
                print(f"never {condition} in:\n{self.text('body')}", flush=True)
                return False
            time.sleep(0.2)
        return True

    def need(self, condition: str) -> None:
        if not self.soon(condition, PATIENCE_SECONDS):
            raise RuntimeError(f"never {condition}")

    def text(self, selector: str) -> str:
        return self.run(f"{find(selector)}.innerText")

    def fill(self, selector: str, value: str) -> None:
        self.run(f"{find(selector)}.value = {json.dumps(value)}")
        self.run(f"{find(selector)}.dispatchEvent(new Event('change'))")

    def click(self, selector: str) -> None:
        self.run(f"{find(selector)}.click()")

    def click_middle(self) -> None:
        x, y = self.run("[innerWidth / 2, innerHeight / 2]")
        for kind in ("mousePressed", "mouseReleased"):
            self.call("Input.dispatchMouseEvent", type=kind, x=x, y=y, button="left", clickCount=1)


def says(selector: str, words: str) -> str:
    """JavaScript for whether an element shows some words."""
    return f"{find(selector)}?.innerText.includes({json.dumps(words)})"


def painted(test: str) -> str:
    """JavaScript for whether any pixel of the canvas passes a test of its r, g, b and a."""
    return f"""{find("canvas")}.getContext("2d").getImageData(0, 0, innerWidth, innerHeight).data
      .some((r, i, all) => i % 4 === 0 && ((g, b, a) => {test})(all[i+1], all[i+2], all[i+3]))"""
