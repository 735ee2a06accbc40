"""Nodes that answer, but slowly. Each fault lasts for a `with` block."""
import json
import subprocess
import threading
import time
from contextlib import contextmanager

from .cluster import preloading
from .network import shell


@contextmanager
def slow_processor(node):
    """The node runs for 10 ms in every 200, which its heartbeats survive."""
    def stutter():
        while not is_mended.is_set():
            node.pause()
            time.sleep(0.19)
            node.resume()
            time.sleep(0.01)

    is_mended, thread = threading.Event(), threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_mended.set()
        thread.join()


@contextmanager
def slow_link(node, mbit=4):
    """Each way. The node must have a network namespace of its own, and a link with no other limit."""
    rule = f"root tbf rate {mbit}mbit burst 128kb latency 50ms"
    shell(f"tc qdisc add dev {node.name} {rule}")
    shell(f"tc qdisc add dev wire {rule}", node.launcher)
    try:
        yield
    finally:
        shell(f"tc qdisc del dev {node.name} root")
        shell("tc qdisc del dev wire root", node.launcher)


def has_link_been_full(node):
    """Within `slow_link`."""
    listings = [subprocess.check_output([*launcher, "tc", "-json", "-stats", "qdisc", "show", "dev", device])
                for launcher, device in (([], node.name), (node.launcher, "wire"))]
    return any(json.loads(listing)[0]["overlimits"] for listing in listings)


# Calls that do not go through the C library stay quick. Among those are a worker's writes to its nameless files.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static void wait_for(int fd, long microseconds) {
    struct stat file, flag;
    int error = errno;
    if (fd > 2 && !stat(getenv("SLOW_DISK"), &flag) && !fstat(fd, &file) && S_ISREG(file.st_mode) && file.st_dev == flag.st_dev) {
        chmod(getenv("SLOW_DISK"), 0700);
        usleep(microseconds);
    }
    errno = error;
}
#define REAL(name) ((__typeof__(name) *)dlsym(RTLD_NEXT, #name))
#define MOVE(name, ...) static __typeof__(name) *real; if (!real) real = REAL(name); \
    ssize_t bytes = real(fd, __VA_ARGS__); if (bytes > 0) wait_for(fd, 20000 + bytes / 2); return bytes
ssize_t pread64(int fd, void *to, size_t n, off64_t at) { MOVE(pread64, to, n, at); }
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) { MOVE(pwrite64, from, n, at); }
int open64(const char *path, int flags, int mode) { int fd = REAL(open64)(path, flags, mode); wait_for(fd, 200000); return fd; }
int fsync(int fd) { wait_for(fd, 300000); return REAL(fsync)(fd); }
int fdatasync(int fd) { wait_for(fd, 300000); return REAL(fdatasync)(fd); }
"""


class Disk:
    """Make it before its node starts. `folder` is its own, on the same file system as the node's."""

    def __init__(self, node, folder):
        folder.mkdir(parents=True)
        self._flag = folder / "slow"
        libraries = [node.environment.get("LD_PRELOAD"), preloading(folder, SLOW_DISK)["LD_PRELOAD"]]
        node.environment |= {"LD_PRELOAD": ":".join(filter(None, libraries)), "SLOW_DISK": str(self._flag)}

    @contextmanager
    def slow(self):
        """It moves 2 MB a second, opens a file in 0.2 s and syncs one in 0.3 s."""
        self._flag.touch(0o600)
        try:
            yield
        finally:
            self._flag.unlink()

    def has_delayed_a_call(self):
        return bool(self._flag.stat().st_mode & 0o100)
