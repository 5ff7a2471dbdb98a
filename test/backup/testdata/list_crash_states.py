"""Runs a command, and prints a copy of a destination for each of its renames and deletions: list_crash_states.py DESTINATION OUTPUT COMMAND...

A copy has the changes up to that one. The deletions are only recorded, so that each object can be copied afterwards.
"""
import os
import re
import shutil
import subprocess
import sys

destination, output, command = os.path.abspath(sys.argv[1]), sys.argv[2], sys.argv[3:]
state = shutil.copytree(destination, os.path.join(output, "last"))
subprocess.run(["strace", "-f", "-s", "4096", "-o", "trace", "-e", "trace=/^(rename|unlink)", "-e", "inject=/^unlink:retval=0", *command],
               check=True, stdout=sys.stderr, env=os.environ | {"TMPDIR": "."})
with open("trace") as lines:
    for number, line in enumerate(lines):
        keys = re.findall(f'"{re.escape(destination)}/([^"]*)"', line)
        if not keys or keys[-1].endswith((".tmp", ".attrs")):
            continue
        target = os.path.join(state, keys[-1])
        if len(keys) == 1:
            os.unlink(target)
        else:
            os.makedirs(os.path.dirname(target), exist_ok=True)
            shutil.copy(os.path.join(destination, keys[-1]), target)
        print(shutil.copytree(state, os.path.join(output, str(number))))
shutil.rmtree(destination)
shutil.move(state, destination)
