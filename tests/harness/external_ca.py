"""An operator's own CA."""

import subprocess
from pathlib import Path


def create_external_authority(directory: Path, issuing_days: int = 30) -> None:
    """Writes the certificates and keys `corporate-root` and, signed by that, `issuing`, as NAME.pem and NAME.key."""
    root_options = ["-CA", "corporate-root.pem", "-CAkey", "corporate-root.key", "-days", str(issuing_days)]
    for name, options in [("corporate-root", ["-days", "3650"]), ("issuing", root_options)]:
        command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", f"/CN={name}", *options]
        subprocess.run([*command, "-out", f"{name}.pem", "-keyout", f"{name}.key"], cwd=directory, check=True)
