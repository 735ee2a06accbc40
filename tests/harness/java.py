"""Drivers for the clients that are written in Java."""
import shutil
import subprocess

from .cluster import BINARY
from .waiting import require


def maven_jar(group, name, version):
    """Fetched once."""
    require(shutil.which("javac") and shutil.which("mvn"), "a JDK and Maven")
    jar = BINARY.parent.parent / f"test-data/{name}-{version}.jar"
    if not jar.exists():
        subprocess.run(["mvn", "--quiet", "--batch-mode", "dependency:copy", f"-DoutputDirectory={jar.parent}",
                        f"-Dartifact={group}:{name}:{version}"], check=True)
    return jar
