# ruff: noqa: ANN001, ANN201
"""TLS 1.3 KeyUpdate messages on one client connection, without a token, must not take a node out of service.

The connection sends 150,000 of them (4 MB). --control sends as many one-byte application records instead.
"""

import ctypes
import ctypes.util
import socket
import time
import urllib.parse

from guard_lab import IS_CONTROL, CounterLoad, Lab, SetupError, run_script

RECORD_COUNT = 150_000


class Pointer(ctypes.c_void_p):
    """ctypes does not convert a subclass of c_void_p to int."""


def encrypt_records(stream):
    """Makes the TLS handshake on `stream`, and returns the ciphertext of RECORD_COUNT records."""
    libssl = ctypes.CDLL(ctypes.util.find_library("ssl"))
    for name in ("TLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_new", "BIO_s_mem"):
        getattr(libssl, name).restype = Pointer
    session = libssl.SSL_new(libssl.SSL_CTX_new(libssl.TLS_client_method()))
    libssl.SSL_set_fd(session, stream.fileno())
    if libssl.SSL_connect(session) != 1:
        raise SetupError("the TLS handshake failed")
    # After a request, the connection may be idle for 300 s.
    request = b"GET /healthz HTTP/1.1\r\nHost: north-01\r\n\r\n"
    libssl.SSL_write(session, request, len(request))
    output = libssl.BIO_new(libssl.BIO_s_mem())
    libssl.SSL_set0_wbio(session, output)
    for _ in range(RECORD_COUNT):
        if IS_CONTROL:
            libssl.SSL_write(session, b"x", 1)
        else:
            libssl.SSL_key_update(session, 0)
            libssl.SSL_do_handshake(session)
    buffer = ctypes.create_string_buffer(32 * RECORD_COUNT)
    byte_count = libssl.BIO_read(output, buffer, len(buffer))
    return buffer.raw[:byte_count]


def check_for_bug():
    with Lab("--nodes-per-site", 4) as lab:
        address = urllib.parse.urlsplit(lab.urls["north-01"])
        stream = socket.create_connection((address.hostname, address.port))
        ciphertext, revision = encrypt_records(stream), lab.get_status()["mapRevision"]
        stream.settimeout(20)
        with CounterLoad(lab) as load:
            time.sleep(1)
            try:
                stream.sendall(ciphertext)
            except OSError as error:
                print("the node closed the connection:", error)
            time.sleep(6)
        events = [f"{event['code']}: {event['message']}" for event in lab.list_events(revision, "south-01")]
        removals = [event for event in events if "north-01" in event]
        maximum_latency = max(reply.seconds for reply in load.replies)
        print("expected: north-01 stays in service, and counter commits take under 1 s")
        print(f"actual, after {len(ciphertext)} bytes: {removals}; {load}")
        return bool(removals) or maximum_latency > 1


run_script(check_for_bug)
