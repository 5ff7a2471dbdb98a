"""Times smbclient on the share of the mount and on one of the local disk, alternately."""

import os
import time

from client import get_case_name, run_shell, run_smbclient

ENTRY_COUNT, CREATE_COUNT, LARGE_FILE_MIB, RUN_COUNT = 10000, 200, 512, 3


def print_times():
    local_directory = f"{os.environ['SMB_DIRECTORY']}/local/{get_case_name()}"
    run_shell(f"""mkdir -p -m 777 {local_directory}; cd {local_directory}; mkdir -m 777 large small; cd large
        seq -f frame.%05g.exr {ENTRY_COUNT} | xargs touch; pumalo import .. $B/{get_case_name()}; cd; head -c 4096 /dev/urandom >small""")
    run_shell("chmod 777 . large small")
    times = {}
    for run in range(RUN_COUNT):
        run_shell(f"head -c {LARGE_FILE_MIB}M /dev/urandom >~/large")
        workloads = {
            "connect": "pwd",
            f"list {ENTRY_COUNT} entries": "ls large/*",
            f"create {CREATE_COUNT} files there": ";".join(f"put small large/{run}-{index}" for index in range(CREATE_COUNT)),
            f"create {CREATE_COUNT} files in a new directory":
                f"mkdir small/{run};" + ";".join(f"put small small/{run}/{index}" for index in range(CREATE_COUNT)),
            f"write {LARGE_FILE_MIB} MiB": f"put large {run}",
            f"read {LARGE_FILE_MIB} MiB": f"get {run} /dev/null",
        }
        for name, commands in workloads.items():
            for share in "studio", "local":
                start_time = time.monotonic()
                output = run_smbclient("ana", commands, share=share)
                times.setdefault((name, share), []).append(f"{time.monotonic() - start_time:.2f}")
                assert "NT_STATUS" not in output, output
        run_shell(f"cmp ~/large {run}; rm {local_directory}/{run}")
    for (name, share), seconds in times.items():
        print(f"{name}, {share}: {' '.join(seconds)} s")
