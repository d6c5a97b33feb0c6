# ruff: noqa: ANN001, ANN201
"""A16, K1: a scan's snapshot ends 5 s after its last page is served, so the resend of a lost last page is aborted.

`twinstore export` reads three pages of 10,000 records. A proxy stalls the reply of the third for 8 s and then
closes the connection, once. With --control, it does that to the second page.
"""

import time

from client_harness import IS_CONTROL, TcpProxy, run_check, start_lab

RECORD_COUNT = 30000
STALL_SECONDS = 8
reply_byte_count = 0
fault_offset = None


def filter_chunk(is_reply, chunk):
    global reply_byte_count, fault_offset
    reply_byte_count += len(chunk) if is_reply else 0
    if fault_offset is None or reply_byte_count < fault_offset:
        return True
    fault_offset = None
    time.sleep(STALL_SECONDS)
    return False


def check_export():
    global reply_byte_count, fault_offset
    with start_lab() as lab:
        lab.import_records("north/license/", RECORD_COUNT - 1, value_bytes=100)
        # The site name is not one of the cluster's, so the client does not bypass the proxies for the routes' URLs.
        urls = [TcpProxy(url, filter_chunk).url for url in lab.read_config()["sites"]["north"]]
        config_path = lab.write_config("office.json", sites={"office": urls})
        expected = lab.run_cli("export", "north/", config_path=config_path)
        if expected.returncode != 0:
            raise RuntimeError(expected.stderr)
        reply_byte_count, fault_offset = 0, reply_byte_count * (3 if IS_CONTROL else 5) // 6
        start_time = time.monotonic()
        actual = lab.run_cli("export", "north/", config_path=config_path)
        elapsed_seconds = time.monotonic() - start_time
        if fault_offset is not None:
            raise RuntimeError("the proxy injected no fault")
    print(f"expected: exit code 0 and {len(expected.stdout.splitlines())} records")
    print(
        f"actual: exit code {actual.returncode} and {len(actual.stdout.splitlines())} records after "
        f"{elapsed_seconds:.1f} s"
    )
    print(actual.stderr.strip()[-300:])
    return actual.returncode != 0 or actual.stdout != expected.stdout


run_check(check_export)
