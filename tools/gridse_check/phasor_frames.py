"""The framing and the TCP server of IEEE C37.118.2, written independently of gridse."""

import binascii
import contextlib
import socket
import struct
import threading
import time
from abc import ABC, abstractmethod

STREAM_ID = 9
TIME_BASE = 1000
DATA_FRAME, CONFIGURATION_FRAME = 0, 3
STOP_COMMAND, START_COMMAND, CONFIGURATION_COMMAND = 1, 2, 5
COMMAND_SIZE = 18


def encode_frame(frame_type: int, body: bytes, time_ms: int | None = None) -> bytes:
    """The default time is the start of the current second."""
    second, fraction = divmod(time_ms or int(time.time()) * TIME_BASE, TIME_BASE)
    frame = struct.pack(">BBHHII", 0xAA, frame_type << 4 | 2, len(body) + 16, STREAM_ID, second, fraction) + body
    return frame + struct.pack(">H", binascii.crc_hqx(frame, 0xFFFF))


class PhasorServer(ABC):
    """Follows the commands of each client in a thread. With a `port` of 0, it takes a free one."""

    def __init__(self, host: str = "127.0.0.1", port: int = 0) -> None:
        self.started_connections: set[socket.socket] = set()
        self.lock = threading.RLock()
        self._listener = socket.create_server((host, port))
        self.port: int = self._listener.getsockname()[1]
        threading.Thread(target=self._accept_clients, daemon=True).start()

    @abstractmethod
    def encode_configuration(self) -> bytes: ...

    def _accept_clients(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve_client, args=(self._listener.accept()[0],), daemon=True).start()

    def serve_client(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError), connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while len(request := connection.recv(COMMAND_SIZE, socket.MSG_WAITALL)) == COMMAND_SIZE:
                with self.lock:
                    if request[15] == START_COMMAND:
                        self.started_connections.add(connection)
                    elif request[15] == STOP_COMMAND:
                        self.started_connections.discard(connection)
                    elif request[15] == CONFIGURATION_COMMAND:
                        connection.sendall(self.encode_configuration())

    def send_frame(self, frame: bytes) -> None:
        """Drops a client whose send buffer is full, so that it delays no other."""
        with self.lock:
            for connection in list(self.started_connections):
                with contextlib.suppress(OSError):
                    if connection.send(frame, socket.MSG_DONTWAIT) == len(frame):
                        continue
                self._drop_connection(connection)

    def _drop_connection(self, connection: socket.socket) -> None:
        self.started_connections.discard(connection)
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)

    def drop_connections(self) -> None:
        with self.lock:
            for connection in list(self.started_connections):
                self._drop_connection(connection)

    def close(self) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self.drop_connections()
