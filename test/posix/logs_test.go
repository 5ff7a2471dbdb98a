package posix

import "testing"

func TestLogsAreLive(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"reader that opens a log again follows it without fstat": `
save_file(B + "/f.log", b"1"); read_file(A + "/f.log"); os.system("printf 2 >>$B/f.log")
follower = os.open(A + "/f.log", os.O_RDONLY); os.system("printf 3 >>$B/f.log")
wait_until(lambda: os.pread(follower, 9, 2) == b"3")`,
		"descriptor follows appends": `
for name, flags in ("/progress", "os.O_WRONLY | os.O_CREAT | os.O_APPEND"), ("/job.log", "TRUNCATE"):
    writer = Process().run(f"d = os.open(A + '{name}', {flags}); os.write(d, b'frame 1;')")
    wait_until(lambda: read_file(B + name) == b"frame 1;")
    followers = [os.open(mount + name, os.O_RDONLY) for mount in (A, B)]
    writer.run("os.write(d, b'frame 2;')")
    save_file(A + "/line", b"note;"); os.system(f"sleep 2; cat $B/line >>$B{name}")
    writer.run("os.write(d, b'frame 3;')").kill()
    for follower in followers:
        wait_until(lambda: os.fstat(follower).st_size == 29)
        assert os.read(follower, 99) == read_file(B + name)
        assert sorted(read_file(B + name).split(b";")) == [b"", b"frame 1", b"frame 2", b"frame 3", b"note"]`,
		"descriptor does not follow a rewrite": `
save_file(A + "/f", b"old")
reader = os.open(B + "/f", os.O_RDONLY)
save_file(A + "/f", b"new and longer")
for _ in range(30):
    assert os.pread(reader, 99, 0) == b"old"
    time.sleep(0.1)`,
		"writer reads its own appends": `
d = os.open(A + "/f", os.O_RDWR | os.O_CREAT | os.O_APPEND)
longest_duration = 0
for index in range(20):
    start = time.monotonic()
    os.write(d, b"a")
    if index % 3 == 0: os.system("printf b >>$B/f")
    assert os.pread(d, 99, 0).count(b"a") == index + 1
    longest_duration = max(longest_duration, time.monotonic() - start)
os.fsync(d)
assert sorted(read_file(B + "/f")) == sorted(b"a" * 20 + b"b" * 7) and read_file(A + "/f") == read_file(B + "/f")
# After a second a read passes its commit, and the descriptor keeps that view. TestAppenderReadsTheSavedOrder has a fake clock.
assert longest_duration >= 1 or os.pread(d, 99, 0) == read_file(B + "/f")`,
		"logger of any name stays live after it changes the size": `
for index, (change, expected) in enumerate([("os.ftruncate(d, 0)", b"new"), ("os.ftruncate(d, 1)", b"onew"), ("os.posix_fallocate(d, 0, 4)", b"old\0new")]):
    logger = Process().run(f"d = os.open(A + '/f{index}', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(d, b'old'); {change}; os.write(d, b'new')")
    wait_until(lambda: read_file(B + f"/f{index}") == expected)
    logger.kill()`,
		"killed rewrite through an appending descriptor keeps the old version": `
for steps in "pass", "os.write(d, b'd'); fcntl.flock(d, fcntl.LOCK_EX)":
    save_file(A + "/f", b"old" if steps == "pass" else b"ol")
    Process().run(f"d = os.open(A + '/f', os.O_RDWR | os.O_APPEND); {steps}; os.ftruncate(d, 0); os.write(d, b'new')").kill()
    assert_content(B + "/f", b"old")`,
		"call of several requests is appended whole": `
for name, flags, setup, append, size in [
    ("/segments", "os.O_APPEND", "pass", "os.writev(d, [b'a' * 7] * 1000)", 7000),
    ("/late-flag", "0", "fcntl.fcntl(d, fcntl.F_SETFL, os.O_APPEND)", "os.write(d, b'a' * 7000)", 7000),
    ("/large", "os.O_APPEND", "pass", "os.write(d, b'a' * (2 << 20))", 2 << 20),
]:
    save_file(A + name, b"")
    writer = Process().run(f"d = os.open(A + '{name}', os.O_WRONLY | os.O_SYNC | {flags}); {setup}")
    rival = subprocess.Popen(f"while :; do printf b >>$B{name}; done", shell=True)
    reader = subprocess.Popen(f"while :; do tail -c 1 $A{name} >/dev/null; done", shell=True)
    writer.run(f"for _ in range(10): assert {append} == {size}").run("os.close(d)")
    for process in rival, reader: process.kill(); process.wait()
    run_lengths = [len(run) for run in read_file(B + name).split(b"b")]
    assert sum(run_lengths) == 10 * size and all(length % size == 0 for length in run_lengths), (name, run_lengths)`,
		"append that ends at a fault in its buffer keeps the bytes that it reports": `
import ctypes
libc, buffer = ctypes.CDLL(None), mmap.mmap(-1, 3 << 20)
address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
assert libc.mprotect(ctypes.c_void_p(address + (2 << 20)), 1 << 20, 0) == 0
d = os.open(A + "/f", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
assert libc.write(d, ctypes.c_void_p(address), 3 << 20) == 2 << 20
os.fsync(d)
assert os.stat(B + "/f").st_size == 2 << 20
assert libc.write(d, ctypes.c_void_p(address), 3 << 20) == 2 << 20
wait_until(lambda: os.stat(B + "/f").st_size == 4 << 20)`,
		"truncation follows the pending appends of another user": `
logger = Process(user_id=2001).run("d = os.open(A + '/f', os.O_WRONLY | os.O_CREAT | os.O_APPEND); os.write(d, b'line')")
subprocess.run(["truncate", "-s", "2", A + "/f"], check=True)
assert_content(B + "/f", b"li")`,
		"large append": `
data = os.urandom(40 << 20)
with open(A + "/f", "ab") as file: file.write(data)
assert read_file(B + "/f") == data`,
	})
}
