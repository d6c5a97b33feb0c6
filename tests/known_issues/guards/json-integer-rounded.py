# ruff: noqa: ANN201
"""A JSON integer with the suffix ".0" must be stored exactly or refused. --control omits the suffix."""

from guard_lab import IS_CONTROL, Lab, run_script

# Below 2**53, so a double holds it exactly.
VALUE = 7997738102630753


def check_for_bug():
    with Lab() as lab:
        connection = lab.connect()
        mutation = {"key": "north/number", "put": {"integer": VALUE if IS_CONTROL else float(VALUE)}}
        reply = connection.call("RecordService/Commit", {"transactionId": "t1", "mutations": [mutation]})
        record = connection.call_checked("RecordService/Get", {"keys": ["north/number"]})["records"][0]
        print(f"expected: HTTP 400, or the integer {VALUE}\nactual: HTTP {reply.status}, {record.get('value')}")
        return reply.status == 200 and int(record["value"]["integer"]) != VALUE


run_script(check_for_bug)
