"""A token is revoked after a backup. A restore of the backup's configuration must not make it valid again.

That holds in the backup's cluster, and when the restore is repeated in a new one. --control restores without
--with-configuration after each revocation.
"""

import subprocess
import tempfile
from pathlib import Path

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, make_put, run_script


def is_token_revived(lab: Lab, *backup_arguments: object) -> bool:
    lab.require_command("token", "revoke", "office17")
    options = [] if IS_CONTROL else ["--with-configuration"]
    print(lab.require_command("backup", "restore", *backup_arguments, *options))
    return "office17" in lab.require_command("token", "list")


def check_restores() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        key_path = Path(directory) / "backup.key"
        arguments = (Path(directory) / "backup", "--key-file", key_path)
        with Lab() as lab:
            lab.commit_mutations(make_put("north/a", 1))
            lab.require_command("token", "create", "office17", "--role", "writer")
            subprocess.run([BINARY_DIRECTORY / "twinstore", "backup", "create-key", key_path], check=True)
            lab.require_command("backup", "create", *arguments)
            is_revived = is_token_revived(lab, *arguments)
        with Lab() as lab:
            lab.require_command("backup", "restore", *arguments, "--with-configuration")
            return is_token_revived(lab, *arguments) or is_revived


run_script(check_restores)
