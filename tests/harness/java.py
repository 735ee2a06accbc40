"""Drivers for the clients that are written in Java."""
import fcntl
import shutil
import subprocess

from .cluster import BINARY
from .waiting import require


def maven_jar(group, name, version, classifier=None):
    """Fetched once."""
    require(shutil.which("javac") and shutil.which("mvn"), "a JDK and Maven")
    jar = BINARY.parent.parent / f"test-data/{name}-{version}{f'-{classifier}' if classifier else ''}.jar"
    jar.parent.mkdir(exist_ok=True)
    with open(jar.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not jar.exists():
            subprocess.run(["mvn", "--quiet", "--batch-mode", "dependency:copy", f"-DoutputDirectory={jar.parent}",
                            f"-Dartifact={group}:{name}:{version}" + (f":jar:{classifier}" if classifier else "")], check=True)
    return jar
