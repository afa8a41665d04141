"""What the scripts share. A script exits with 1 only if its bug shows."""

import os
import sys
import traceback
from types import TracebackType


def _cannot_tell(kind: type, error: BaseException, trace: TracebackType | None) -> None:
    traceback.print_exception(kind, error, trace)
    sys.stdout.flush()
    os._exit(2)


# Python's own status for an uncaught exception is 1, which would pass for the bug.
sys.excepthook = _cannot_tell


def require_isolation() -> None:
    """Keeps a script that filters packets or mounts disks from doing so on the machine itself."""
    if "KNOWN_ISSUES_ISOLATED" not in os.environ:
        raise RuntimeError("this script needs namespaces of its own, so start it with run.py")
