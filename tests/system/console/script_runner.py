"""Runs a module of the console under Node.js."""

import subprocess
from pathlib import Path

CONSOLE_DIRECTORY = Path(__file__).parents[3] / "console"


def run_script(script, directory, *source_paths):
    """Bundle each source as NAME.mjs into `directory`, run `script` there, and return its output."""
    for path in source_paths:
        options = "--bundle", "--format=esm", f"--outfile={directory / Path(path).stem}.mjs"
        subprocess.run(["node_modules/.bin/esbuild", path, *options], cwd=CONSOLE_DIRECTORY, check=True)
    return subprocess.check_output(["node", "--input-type=module", "--eval", script], cwd=directory, text=True)
