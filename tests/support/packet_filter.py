"""Makes a socket silent, as a firewall would."""

import ctypes
import socket
import struct

SO_ATTACH_FILTER = 26
BPF_RET = 6


def drop_incoming_packets(target: socket.socket) -> None:
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    target.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(instruction)))
