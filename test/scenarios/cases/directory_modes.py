"""A directory's chmod on one workstation, and the walks of another."""
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import expect, expect_equal


def count_opens_after_remote_chmod(cluster):
    """Returns the number of opens by (mode of the directory, result). Each open starts after the chmod has returned."""
    cluster.run_script("mkdir private; echo secret > private/file")
    stop_path, counts = cluster.directory / "stop", Counter()
    reader, *others = (cluster.start_process(cluster.b / "private/file", 2001) for _ in range(4))
    with ThreadPoolExecutor(len(others)) as executor:
        for other in others:
            executor.submit(other.call, f"while not os.path.exists({str(stop_path)!r}): os.access(path, os.R_OK)")
        try:
            deadline = time.monotonic() + 10
            while time.monotonic() < deadline:
                for mode in (0o700, 0o755):
                    (cluster.a / "private").chmod(mode)
                    counts[mode, reader.call("open(path).read()")] += 1
        finally:
            stop_path.touch()
    return counts


def test_remote_chmod_closes_a_directory_beside_other_readers(cluster):
    counts = count_opens_after_remote_chmod(cluster)
    expect(counts[0o700, "EACCES"] > 0 and counts[0o700, "ok"] == 0, f"the results by mode are {counts}")


def test_remote_chmod_opens_a_directory_beside_other_readers(cluster):
    expect_equal(count_opens_after_remote_chmod(cluster)[0o755, "EACCES"], 0)


def test_remote_chmod_spares_groups_capabilities_and_working_directories(cluster):
    cluster.run_script("mkdir -p private/work; echo secret | tee private/file > private/work/file; chgrp 3000 private")
    inside = cluster.start_process(cluster.b / "private/work", 2001)
    inside.require("os.chdir(path)")
    cluster.run_script("chmod 750 private")
    expect_equal(inside.call("open(path + '/file').read()"), "EACCES")
    expect_equal(inside.call("open('file').read(); assert os.getcwd() == path"), "ok")
    for options in ("--groups 3000", "--clear-groups --inh-caps +dac_read_search --ambient-caps +dac_read_search"):
        expect_equal(cluster.run_script(f"setpriv --reuid 2001 --regid 2001 {options} cat $B/private/file").stdout, "secret\n")
