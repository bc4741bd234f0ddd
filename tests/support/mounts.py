"""A mount table that a test controls."""

from types import SimpleNamespace

from stickystats.store import mounts


def format_mount(mount_id, parent_id, path, device="8:1", root="/", details="ext4 disk rw"):
    mount_point = str(path).replace(" ", r"\040")
    return f"{mount_id} {parent_id} {device} {root} {mount_point} rw shared:1 - {details}\n"


def replace_mount_table(monkeypatch, list_lines):
    """The table has `list_lines()`, and the root file system with mount id 1."""

    def read_bytes():
        return "".join([format_mount(1, 0, "/"), *list_lines()]).encode()

    monkeypatch.setattr(mounts, "MOUNT_TABLE_PATH", SimpleNamespace(read_bytes=read_bytes))
