# ruff: noqa: ANN001, ANN201
"""`certificate renew` renews nothing once a removed node's directory, with its private key, has been deleted.

--control: that directory is kept.
"""

from operations_lab import Lab, SetupError, run_main, wait_until


def check_renewal(is_control):
    with Lab("--nodes-per-site 3 --disk-groups 3 --volumes 2") as lab:
        lab.run_command("node drain north-03", 0)
        if not wait_until(lambda: lab.run_command("node remove north-03").returncode == 0, 60):
            raise SetupError("node remove was refused for 60 s")
        lab.inject_fault("kill", "node:north-03")
        node_directory, moved_directory = lab.directory / "north-03", lab.root / "north-03"
        if not is_control:
            node_directory.rename(moved_directory)
        result = lab.run_command(f"certificate renew --directory {lab.directory}")
        if not is_control:
            moved_directory.rename(node_directory)
        print("expected: `certificate renew` exits with 0")
        print(f"actual: it exits with {result.returncode}: {result.stdout.strip()}")
        return result.returncode == 0


run_main(check_renewal)
