"""Lists the cases of this directory as JSON, or runs the one that MODULE and FUNCTION name on a new cluster."""
import importlib
import json
import os
import random
import sys
from pathlib import Path

import harness

DEFAULT_CLUSTER_SIZE = (5, 3)


def list_cases():
    module_names = sorted({path.stem for path in Path(__file__).parent.glob("*.py")} - {"harness", "main"})
    return [{"module": module_name, "function": name}
            for module_name in module_names for name in vars(importlib.import_module(module_name))
            if name.startswith(("test_", "control_"))]


def run_case(module_name, function_name):
    case = getattr(importlib.import_module(module_name), function_name)
    if seed := os.environ.get("PUMALO_SEED"):
        random.seed(f"{seed} {module_name} {function_name}")
        os.urandom = random.Random(random.random()).randbytes
    with harness.start_cluster(*getattr(case, "cluster_size", DEFAULT_CLUSTER_SIZE)) as cluster:
        case(cluster)


if __name__ == "__main__":
    if len(sys.argv) == 1:
        json.dump(list_cases(), sys.stdout)
    else:
        run_case(*sys.argv[1:])
