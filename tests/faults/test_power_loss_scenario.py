"""The workload and the checks of the fault test, while members lose their unsynced writes."""

import shutil
import subprocess
from pathlib import Path

from harness.power_loss import requires_root


@requires_root
def test_power_losses_under_load_break_no_promise(tmp_path):
    """After a failure the history remains, for `fault-test check --power-loss`."""
    subprocess.run([Path(__file__).with_name("fault-test"), "run", tmp_path, "--power-loss"], check=True)
    shutil.rmtree(tmp_path)
