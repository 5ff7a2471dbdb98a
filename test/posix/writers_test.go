package posix

import (
	"testing"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestUnsavedWritesBelongToTheirWriters(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"denied rename and link": `
os.mkdir(A + "/d", 0o755); write_file(A + "/d/f", b"whole"); os.chmod(A + "/d/f", 0o666)
outsider = Process(user_id=65534)
writers = Process(), Process(user_id=65534)  # A process exits, and so saves, when its last reference is dropped.
for writer in writers:
    writer.run("d = os.open(A + '/d/f', os.O_WRONLY | os.O_TRUNC); os.write(d, b'half')")
    outsider.run("os.rename(A + '/d/f', A + '/d/g')", "EACCES")
    assert_content(B + "/d/f", b"whole")
writer.run("os.rename(A + '/d/f', A + '/d/g')", "EACCES").run("os.link(A + '/d/f', A + '/d/g')", "EACCES")
assert_content(B + "/d/f", b"whole")`,
		"calls of a bystander": `
write_file(A + "/f", b"whole")
writer = Process().run("d = os.open(A + '/f', TRUNCATE); os.write(d, b'half')")
Process().run("""
d = os.open(A + "/f", os.O_RDWR); fcntl.flock(d, fcntl.LOCK_EX); fcntl.flock(d, fcntl.LOCK_UN); os.fsync(d); os.close(d)
os.utime(A + "/f"); os.link(A + "/f", A + "/link"); os.rename(A + "/f", A + "/g")""")
assert_content(B + "/g", b"whole")
writer.run("os.write(d, b' and half'); os.close(d)")
assert_content(B + "/g", b"half and half")`,
		"two writers in place": `
write_file(A + "/f", b"........")
first, second = (Process().run("d = os.open(A + '/f', os.O_RDWR)") for _ in range(2))
first.run("os.pwrite(d, b'aaa', 0)"); second.run("os.pwrite(d, b'bbb', 2)")
assert_content(A + "/f", b"aabbb...")
first.run("os.close(d)")
assert_content(B + "/f", b"aaa.....")
second.run("os.close(d)")
assert_content(B + "/f", b"aabbb...")`,
		"overlapping truncating saves": `
for begin in "d = os.open(A + '/s.blend', TRUNCATE)", "d = os.open(A + '/f', TRUNCATE)", "d = os.open(A + '/f', os.O_RDWR); os.ftruncate(d, 0)":
    name, last_result = ("/s.blend", "ESTALE") if "blend" in begin else ("/f", "ok")
    save_file(A + name, b"base")
    first = Process().run(begin + "; os.write(d, b'AAAA')")
    Process().run(begin + "; os.write(d, b'BB'); os.close(d)")
    assert_content(B + name, b"BB")
    first.run("os.write(d, b'AAAA'); os.close(d)", last_result)
    assert_content(B + name, b"AAAAAAAA" if last_result == "ok" else b"BB")`,
		"killed writer": `
for number, flags in enumerate(["TRUNCATE", "os.O_RDWR"]):
    save_file(A + "/f", b"whole")
    Process().run(f"d = os.open(A + '/f', {flags}); os.write(d, b'half')").kill()
    wait_until(lambda: len(list_conflicts()) == number + 1)
    for mount in A, B: assert_content(mount + "/f", b"whole")
assert list_conflicts() == [("killed", b"halfe"), ("killed", b"half")]`,
		"killed writer of a mapping": `
write_file(A + "/f", b"whole")
Process().run("m = mmap.mmap(os.open(A + '/f', os.O_RDWR), 0); m[:4] = b'half'").kill()
wait_until(lambda: list_conflicts() == [("killed", b"halfe")])
assert_content(B + "/f", b"whole")`,
		"killed writer beside a mapping": `
write_file(A + "/f", b"....")
mapper = Process().run("m = mmap.mmap(os.open(A + '/f', os.O_RDWR), 0)")
Process().run("d = os.open(A + '/f', os.O_RDWR); os.pwrite(d, b'K', 3)").kill()
wait_until(lambda: list_conflicts() == [("killed", b"...K")])
mapper.run("wait_until(lambda: m[:] == b'....')")
successor = Process().run("m = mmap.mmap(os.open(A + '/f', os.O_RDWR), 0); m[:1] = b'S'")
mapper.run("assert m[:1] == b'S'; m[1:2] = b'M'; m.flush()")
assert_content(B + "/f", b"SM..")`,
		"all mappers are killed": `
write_file(A + "/f", b"whole")
mappers = [Process().run(f"m = mmap.mmap(os.open(A + '/f', os.O_RDWR), 0); m[{index}] = 48") for index in range(3)]
for mapper in mappers: os.kill(mapper.id, signal.SIGKILL)
wait_until(lambda: list_conflicts() == [("killed", b"000le")])
assert_content(B + "/f", b"whole")`,
		"children of a mapper": `
write_file(A + "/f", b"whole")
d = os.open(A + "/f", os.O_RDWR); m = mmap.mmap(d, 0); m[:4] = b"half"
subprocess.run("true"); subprocess.run("true", pass_fds=[d]); os.system("true")
assert_content(B + "/f", b"whole")
m.flush()
assert_content(B + "/f", b"halfe")`,
		"helper that is killed after it wrote last": `
write_file(A + "/f", b"old")
d = os.open(A + "/f", TRUNCATE)
helper = subprocess.Popen(["sh", "-c", "while read line; do printf $line; echo >&2; done"], stdin=subprocess.PIPE, stdout=d, stderr=subprocess.PIPE, bufsize=0)
def print_progress(): helper.stdin.write(b".\n"); helper.stderr.readline()
print_progress(); os.write(d, b"result"); print_progress(); helper.kill(); helper.wait(); os.close(d)
assert_content(B + "/f", b".result.")`,
		"holders of a shared flock on another file": `
write_file(A + "/f", b"whole")
begin = "lock = os.open(A + '/lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_SH); d = os.open(A + '/f', os.O_RDWR)"
writer, other = Process().run(begin + "; os.write(d, b'half')"), Process().run(begin)
other.run("os.pwrite(d, b'!', 4); os.close(d)")
assert_content(B + "/f", b"whol!")`,
		"killed command with a redirection": `
write_file(A + "/f", b"whole")
for command in "kill -9 $$", "printf half; kill -TERM $$":
    subprocess.run(["bash", "-c", f"sh -c '{command}' >$A/f; true"], stderr=subprocess.DEVNULL)
    output = open(A + "/f", "wb")
    subprocess.run(["sh", "-c", "printf half; kill -9 $$"], stdout=output)
    assert_errno(errno.EIO, output.close)
    assert_content(B + "/f", b"whole")
subprocess.run(["bash", "-c", "{ sh -c 'printf one; kill -9 $$'; echo two; } >$A/f"], stderr=subprocess.DEVNULL)
assert_content(B + "/f", b"onetwo\n")`,
		"failing exit": `
subprocess.run(["bash", "-c", "sh -c 'printf report; exit 137' >$A/f"])
assert_content(B + "/f", b"report")`,
		"refused descriptor does not block a rename": `
for _ in range(20):
    save_file(A + "/f", b"base")
    writer = Process().run("d = os.open(A + '/f', os.O_WRONLY); os.write(d, b'mine')")
    save_file(B + "/f", b"colleague")
    writer.run("os.fsync(d)", "ESTALE")
    mover = subprocess.Popen(["mv", A + "/f", A + "/g"])
    writer.run("os.close(d)", "ESTALE")
    assert mover.wait() == 0
    assert_content(B + "/g", b"colleague")`,
		"removal by another user": `
writer = Process(user_id=61001).run("d = os.open(A + '/f', TRUNCATE); os.write(d, b'work')")
os.unlink(A + "/f")
writer.run("os.close(d)", "ESTALE")
assert list_conflicts() == [("stale", b"work")]`,
		"start of a child with many unsaved files": `
for index in range(300): os.write(os.open(f"{A}/{index}", TRUNCATE), b"partial")
subprocess.run("true")
assert os.listdir(B) == [] and len(os.listdir(A)) == 300
os._exit(0)`,
	})
}

func TestOneUserOnOneWorkstationHasALocalDisk(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"saves of other processes": `
wrapper, tool = Process(), Process()
wrapper.run("write_file(A + '/f', b'queued'); read_file(A + '/f')")
for change in ["write_file(A + '/f', b'running')", "write_file(A + '/t', b'renamed'); os.rename(A + '/t', A + '/f')",
               "os.unlink(A + '/f'); write_file(A + '/f', b'new')", "open(A + '/f', 'ab', buffering=0).write(b'more')",
               "subprocess.run('echo socket >t; mkdir -p d; mv t d/f; pumalo import --overwrite --base now d $A >/dev/null 2>&1', shell=True, check=True)"]:
    tool.run(change)
    wrapper.run("write_file(A + '/f', b'done')")
assert list_conflicts() == []`,
		"replaced directory": `
os.mkdir(A + "/build"); write_file(A + "/build/f", b"one"); read_file(A + "/build/f")
for command in "rm -r build; mkdir build; echo two >build/f", "mkdir new; echo three >new/f; mv build old; mv new build":
    subprocess.run(f"cd $A; {command}", shell=True, check=True)
    write_file(A + "/build/f", b"mine")`,
		"scene and the saver's children": `
exporter = Process().run("write_file(A + '/a.usda', b'exported'); os.system('sed -i s/ex/im/ $A/a.usda')")
exporter.run("write_file(A + '/a.usda', b'again'); os.system('echo child >$A/a.usda'); os.unlink(A + '/a.usda'); write_file(A + '/a.usda', b'last')")
Process().run("write_file(A + '/a.usda', b'other program')")
exporter.run("write_file(A + '/a.usda', b'refused')", "ESTALE")`,
		"temporary file that a tool rewrites": `
import tempfile
with tempfile.NamedTemporaryFile(dir=A) as file:
    file.write(b"a longer input"); file.flush()
    subprocess.run(f"printf output >{file.name}", shell=True, check=True)
    file.seek(0)
    assert file.read() == b"output"
    os.fsync(file)
    assert_content(B + "/" + os.path.basename(file.name), b"output")
with open(A + "/f", "wb"): save_file(A + "/f", b"from the tool")
assert_content(B + "/f", b"from the tool")`,
		"both streams with separate redirections": `
subprocess.run(["bash", "-c", "sh -c 'echo out; echo err >&2' >$A/f 2>>$A/f; sh -c 'echo a; echo b >>/dev/stdout' >$A/g"], check=True)
assert_content(B + "/f", b"out\nerr\n")
assert_content(B + "/g", b"a\nb\n")`,
		"attributes by path during renames": `
source = "for _ in range(50): name = '%s/%d' % (mount, os.getpid()); write_file(name, b''); os.rename(name, mount + '/f'); os.chmod(mount + '/f', 0o664); os.utime(mount + '/f')"
import concurrent.futures
workers = [Process().run(f"mount = {mount}") for mount in "ABAB"]
list(concurrent.futures.ThreadPoolExecutor().map(lambda worker: worker.run(source), workers))`,
		"bind mount and watch": `
import ctypes, select
libc = ctypes.CDLL(None)
write_file(A + "/f", b"one"); write_file("target", b"")
watcher = libc.inotify_init()
IN_MODIFY = 2
assert libc.inotify_add_watch(watcher, (A + "/f").encode(), IN_MODIFY) > 0
save_file(B + "/f", b"two"); os.stat(A + "/f"); save_file(A + "/f", b"three")
assert select.select([watcher], [], [], 10)[0]
if os.geteuid() == 0:
    script = "mount --bind $A/f target; cat target; printf longer | dd of=$B/f status=none; cat target; echo 4 >$B/f; echo 5 >>target; cat target"
    assert subprocess.check_output(["unshare", "-m", "sh", "-ec", script]) == b"threelonger4\n5\n"
    script = "mount --bind $A/f target; sleep 0.05; stat -c %s target $A/f; printf 1 | dd of=$B/f status=none; stat -c %s target"
    assert subprocess.check_output(["unshare", "-m", "sh", "-ec", script]) == b"4\n4\n1\n"
    script = "mount --bind $A/f target; exec 3<target; printf new | dd of=$B/f status=none; sleep 1.1; stat -c %s target; ! cat target; cat /dev/fd/3"
    assert subprocess.check_output(["unshare", "-m", "sh", "-ec", script]) == b"3\n1"`,
		"mapping beside a locking writer": `
import fcntl
save_file(B + "/f", b"1" * 8192)
reader = Process().run("d = os.open(A + '/f', os.O_RDONLY); m = mmap.mmap(d, 0, prot=mmap.PROT_READ); assert m[:1] == b'1'")
descriptor = os.open(A + "/f", os.O_RDWR)
save_file(B + "/f", b"2" * 8192)
assert_errno(errno.ESTALE, fcntl.flock, descriptor, fcntl.LOCK_EX)
os.pread(descriptor, 8192, 0)
reader.run("assert m[:] == b'1' * 8192; m.close(); os.close(d)")
fcntl.flock(descriptor, fcntl.LOCK_EX)
assert os.pread(descriptor, 8192, 0) == b"2" * 8192`,
	})
}

func TestTimesOfASave(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"commit time": `
for last_call in "pass", "os.ftruncate(d, 9)", "os.fchmod(d, 0o644)", "subprocess.run(['test', '-s', A + '/f'], check=True)":
    d = os.open(A + "/f", TRUNCATE); os.write(d, b"new"); exec(last_call)
    write_file(B + "/target", b"built"); os.close(d)
    assert os.stat(A + "/f").st_mtime_ns == os.stat(B + "/f").st_mtime_ns > os.stat(B + "/target").st_mtime_ns, last_call`,
		"time that the writer has seen": `
for last_call in "pass", "os.ftruncate(d, 9)", "subprocess.run(['test', '-s', A + '/f'], check=True)":
    for target in "d", "A + '/f'":
        d = os.open(A + "/f", TRUNCATE); os.write(d, b"new"); exec(last_call)
        seen = os.stat(eval(target)); os.close(d)
        assert os.stat(B + "/f").st_mtime_ns == seen.st_mtime_ns, (last_call, target)`,
	})
}

func TestFailedSaveIsNotRenamedOverAGoodFile(t *testing.T) {
	options := configurePeers(func(config *node.PeerConfig) { config.Capacity = 40 << 20 })
	options.Peers = 3
	runWithSteps(t, options, `
write_file(A + "/t.exr", b"good")
d = os.open(A + "/t.exr.tmp", os.O_WRONLY | os.O_CREAT)
with contextlib.suppress(OSError):
    for _ in range(50): os.write(d, os.urandom(1 << 20))
assert_errno(errno.ENOSPC, os.close, d)
assert_errno(errno.EIO, os.rename, A + "/t.exr.tmp", A + "/t.exr")
Process().run("d = os.open(A + '/killed.tmp', os.O_WRONLY | os.O_CREAT); os.write(d, b'half')").kill()
Process().run("os.rename(A + '/killed.tmp', A + '/t.exr')", "EIO")
Process().run("d = os.open(A + '/uncommitted.tmp', TRUNCATE); os.write(d, b'half')").kill()
wait_until(lambda: "uncommitted.tmp" not in os.listdir(A))
Process().run("os.rename(A + '/uncommitted.tmp', A + '/t.exr')", "ENOENT")
assert_content(B + "/t.exr", b"good")
write_file(A + "/t.exr.tmp", b"saved")
os.rename(A + "/t.exr.tmp", A + "/t.exr")`, nil)
}

func TestPeerRestartKeepsBasesAndUnsavedWrites(t *testing.T) {
	runWithSteps(t, testcluster.Options{}, `
for name in "/s.blend", "/notes", "/cache.bin": save_file(B + name, b"base")
reader = Process().run("read_file(A + '/s.blend'); read_file(A + '/notes')")
holder = Process().run("lock = os.open(A + '/lock', os.O_RDWR | os.O_CREAT); fcntl.flock(lock, fcntl.LOCK_EX)")
exporter = Process().run("for name, flags in ('/t.tmp', os.O_WRONLY | os.O_CREAT), ('/u.tmp', TRUNCATE): os.write(os.open(A + name, flags), b'half')")
save_file(B + "/s.blend", b"colleague")
save_file(B + "/moved", b"base")
mover = Process().run("read_file(A + '/moved')")
two_pages = b"colleague" * 500  # Before Linux 6.6, reading one byte counts as reading its page.
save_file(B + "/moved", two_pages)
mover.run("os.read(os.open(A + '/moved', os.O_RDONLY), 1); os.rename(A + '/moved', A + '/moved~')")
run_step("kill")
mover.run("write_file(A + '/moved', b'stale')")
reader.run("write_file(A + '/s.blend', b'stale')", "ESTALE").run("write_file(A + '/notes', b'current')")
exporter.run("os.rename(A + '/t.tmp', A + '/notes')", "EIO").run("os.rename(A + '/u.tmp', A + '/notes')", "ENOENT")
holder.run("write_file(A + '/guarded', b'')", "EIO").run("os.close(lock)", "ENOTCONN").run("write_file(A + '/guarded', b'')")

writer = Process().run("d = os.open(A + '/cache.bin', TRUNCATE); os.write(d, b'unsaved'); os.write(os.open(A + '/job.log', TRUNCATE), b'line')")
run_step("stop")
assert_content(B + "/cache.bin", b"base")
assert_content(B + "/job.log", b"line")
assert sorted(list_conflicts()) == [("overwritten", two_pages), ("stopped", b"unsaved")]
reader.run("write_file(A + '/s.blend', b'stale')", "ESTALE")`, map[string]func(*testcluster.Cluster){
		"kill": func(cluster *testcluster.Cluster) { cluster.Kill("peer1"); cluster.Restart("peer1") },
		"stop": func(cluster *testcluster.Cluster) { cluster.Stop("peer1"); cluster.Restart("peer1") },
	})
}
