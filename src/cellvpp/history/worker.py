"""The history process: `python -m cellvpp.history.worker DIRECTORY`.

Its node writes framed rows and queries to its standard input, and reads the replies from its
standard output. It exits when the node does.
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cellvpp.codec import create_decoder
from cellvpp.history.store import HistoryStore
from cellvpp.protocol.history import HistoryQuery, HistoryRows
from cellvpp.runtime.transport.framing import HEADER, encode_frames


def serve_node(store: HistoryStore) -> None:
    decoder = create_decoder(HistoryRows | HistoryQuery)
    compactor, compacted_hour = ThreadPoolExecutor(1), None
    while header := sys.stdin.buffer.read(HEADER.size):
        message = decoder.decode(sys.stdin.buffer.read(*HEADER.unpack(header)))
        if isinstance(message, HistoryQuery):
            sys.stdout.buffer.write(encode_frames([store.read_rows(message)]))
            sys.stdout.buffer.flush()
            continue
        store.write_rows(message)
        if compacted_hour != (compacted_hour := message.start_s // 3600):
            compactor.submit(store.compact_files, message.start_s)
    os._exit(0)  # an interrupted merge loses nothing, and the next process repeats it


if __name__ == "__main__":
    os.nice(10)
    serve_node(HistoryStore(Path(sys.argv[1])))
