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
for index in range(20):
    os.write(d, b"a")
    if index % 3 == 0: os.system("printf b >>$B/f")
    assert os.pread(d, 99, 0).count(b"a") == index + 1
os.fsync(d)
assert os.pread(d, 99, 0) == read_file(B + "/f") and len(read_file(B + "/f")) == 27`,
		"large append": `
data = os.urandom(40 << 20)
with open(A + "/f", "ab") as file: file.write(data)
assert read_file(B + "/f") == data`,
	})
}
