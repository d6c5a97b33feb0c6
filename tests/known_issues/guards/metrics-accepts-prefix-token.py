# ruff: noqa: ANN201
"""GET /metrics must refuse a token with prefixes. --control calls ListEvents instead."""

from guard_lab import IS_CONTROL, Lab, run_script


def check_for_bug():
    with Lab() as lab:
        connection = lab.connect(token=lab.create_token("office17", prefixes=["north/office17/"]))
        if IS_CONTROL:
            status = connection.call("AdminService/ListEvents", {}).status
        else:
            connection.connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {connection.token}"})
            status = connection.connection.getresponse().status
        print(f"expected: HTTP 403\nactual: HTTP {status}")
        return status != 403


run_script(check_for_bug)
