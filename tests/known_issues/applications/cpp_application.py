# ruff: noqa: ANN001, ANN201
"""Builds cpp_probe/ against the C++ client in $TWINSTORE_PREFIX, or else installs that from build/release."""

import os
import subprocess
from pathlib import Path


def build_probe(output_directory):
    prefix = os.environ.get("TWINSTORE_PREFIX")
    commands = []
    if not prefix:
        prefix = output_directory / "prefix"
        commands.append(["--install", "build/release", "--component", "client", "--prefix", prefix])
    build_directory = output_directory / "cpp_probe"
    commands.append(
        ["-S", Path(__file__).with_name("cpp_probe"), "-B", build_directory, f"-DCMAKE_PREFIX_PATH={prefix}"]
    )
    commands.append(["--build", build_directory])
    for arguments in commands:
        subprocess.run(["cmake", *arguments], check=True, stdout=subprocess.DEVNULL)
    return build_directory / "cpp_probe"
