"""A file system in memory that loses unsynced writes at a power loss."""

import errno


class MemoryDisk:
    def __init__(self, files=None):
        self.files = {path: bytearray(data) for path, data in (files or {}).items()}
        self.unsynced_writes = []
        self.written_bytes = 0
        self.sync_count = 0
        self.is_full = False

    def list_files(self, directory):
        return list(self.files)

    def read_file(self, path):
        return bytes(self.files[path])

    def write_file(self, path, offset, data):
        if self.is_full:
            raise OSError(errno.ENOSPC, "No space left on device")
        self.written_bytes += len(data)
        self.unsynced_writes.append((path, offset, data))

    def sync_file(self, path):
        self.sync_count += 1
        while self.unsynced_writes:
            self.store_bytes(*self.unsynced_writes.pop(0))

    def create_file(self, path):
        self.files[path] = bytearray()

    def rename_file(self, path, new_path):
        self.files[new_path] = self.files.pop(path)

    def delete_file(self, path):
        del self.files[path]

    def store_bytes(self, path, offset, data):
        self.files[path][offset : offset + len(data)] = data

    def lose_power(self, random):
        """Keep none, a prefix or all of each unsynced write."""
        for path, offset, data in self.unsynced_writes:
            length = random.choice([0, random.randrange(len(data)), len(data)])
            self.store_bytes(path, offset, data[:length])
        self.unsynced_writes.clear()

    def corrupt_bytes(self, random):
        for data in filter(None, self.files.values()):
            data[random.randrange(len(data))] ^= 0xFF
