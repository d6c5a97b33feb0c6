"""Runs a `twinstore` command that must succeed."""

from known_lab import Lab, describe_process


def require_command(lab: Lab, *arguments: object) -> str:
    if (process := lab.run_cli_command(*arguments)).returncode != 0:
        raise RuntimeError(f"twinstore {arguments}: {describe_process(process)}")
    return process.stdout
