"""Lists the cases of this directory as JSON, or runs the one that MODULE and FUNCTION name on a new cluster."""
import importlib
import json
import sys
from pathlib import Path

import harness

DEFAULT_CLUSTER_SIZE = (5, 3)


def get_cluster_size(case):
    return getattr(case, "cluster_size", DEFAULT_CLUSTER_SIZE)


def list_cases():
    module_names = sorted({path.stem for path in Path(__file__).parent.glob("*.py")} - {"harness", "main"})
    return [{"module": module_name, "function": name, "node_count": sum(get_cluster_size(case))}
            for module_name in module_names for name, case in vars(importlib.import_module(module_name)).items()
            if name.startswith(("test_", "control_"))]


def run_case(module_name, function_name):
    case = getattr(importlib.import_module(module_name), function_name)
    with harness.start_cluster(*get_cluster_size(case)) as cluster:
        case(cluster)


if __name__ == "__main__":
    if len(sys.argv) == 1:
        json.dump(list_cases(), sys.stdout)
    else:
        run_case(*sys.argv[1:])
