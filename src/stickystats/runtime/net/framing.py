"""Length-prefixed frames on a stream."""

import asyncio
import struct
from collections.abc import Callable

FRAME_LENGTH = struct.Struct("<I")
KEEPALIVE_INTERVAL_S = 5.0
MAX_SILENT_CHECKS = 4


class FrameReceiver(asyncio.Protocol):
    """Calls `on_frame` with each frame. A subclass implements `close`, which sets `is_closed`."""

    length_format = FRAME_LENGTH

    def __init__(self, on_frame: Callable[[bytes], None], max_frame_bytes: int) -> None:
        self.on_frame = on_frame
        self.is_closed = False
        self._silent_check_count = 0
        # Called with the size of an input that completes no frame.
        self.on_partial_input: Callable[[int], None] = lambda size_bytes: None
        self._max_frame_bytes = max_frame_bytes
        self._input_chunks: list[bytes] = []
        self._missing_bytes = 0

    def close(self, reason: str) -> None:
        raise NotImplementedError

    def close_if_silent(self) -> None:
        """Check for input until closed. The other end must send every `KEEPALIVE_INTERVAL_S`.

        Counting checks instead of seconds keeps a pause of this process from closing anything.
        """
        if not self.is_closed:
            asyncio.get_running_loop().call_later(KEEPALIVE_INTERVAL_S, self._check_silence)

    def _check_silence(self) -> None:
        self._silent_check_count += 1
        if self._silent_check_count >= MAX_SILENT_CHECKS and not self.is_closed:
            self.close("the other end has stopped sending keepalives")
        self.close_if_silent()

    def repeat_keepalive(self, send_keepalive: Callable[[], object]) -> None:
        if not self.is_closed:
            send_keepalive()
            loop = asyncio.get_running_loop()
            loop.call_later(KEEPALIVE_INTERVAL_S, self.repeat_keepalive, send_keepalive)

    def data_received(self, data: bytes | memoryview) -> None:
        self._silent_check_count = 0
        # `bytes` copies a view, which would retain its whole buffer, and returns bytes unchanged.
        if self._input_chunks:
            self._input_chunks.append(bytes(data))
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                self.on_partial_input(len(data))
                return
            data = b"".join(self._input_chunks)
            self._input_chunks.clear()
        offset, size, length_format = 0, len(data), self.length_format
        while offset < size and not self.is_closed:
            end = start = offset + length_format.size
            if start <= size:
                (frame_bytes,) = length_format.unpack_from(data, offset)
                if frame_bytes > self._max_frame_bytes:
                    self.close(f"frame of {frame_bytes} bytes exceeds {self._max_frame_bytes}")
                    return
                end += frame_bytes
            if end > size:
                self._input_chunks.append(bytes(data[offset:]))
                self._missing_bytes = end - size
                return
            offset = end
            self.on_frame(bytes(data[start:end]))
