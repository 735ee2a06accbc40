"""Changes a store's files behind its back."""
import os


def forge(path, content):
    """Gives a table file other bytes. Its store's checksums go, so that it passes for one that an earlier version wrote."""
    os.removexattr(path, "user.crossdock.checksums")
    path.write_bytes(content)
