package posix

import "testing"

const watchPrelude = `
import ctypes, select
libc = ctypes.CDLL(None)
IN_MODIFY, IN_CLOSE_WRITE = 2, 8
def add_watch(path):
    watcher = libc.inotify_init()
    assert libc.inotify_add_watch(watcher, path.encode(), IN_MODIFY | IN_CLOSE_WRITE) > 0
    return watcher
def wait_for_save(watcher):
    mask = 0
    while mask != IN_MODIFY | IN_CLOSE_WRITE:
        assert select.select([watcher], [], [], 60)[0], f"the events have the mask {mask}"
        events = os.read(watcher, 4096)
        while events:
            _, event_mask, _, name_length = struct.unpack_from("iIII", events)
            mask, events = mask | event_mask, events[16 + name_length:]
path = A + "/f"
write_file(path, b"old")
`

func TestWatchesSeeSavesWhileAnOlderVersionIsOpen(t *testing.T) {
	runProcessScripts(t, map[string]string{
		"file and directory": watchPrelude + `
reader = Process().run("d = os.open(path, os.O_RDONLY); m = mmap.mmap(d, 0, prot=mmap.PROT_READ); before = os.fstat(d)")
watchers = [add_watch(path), add_watch(A)]
for content in b"longer", b"2", b"":
    save_file(path, content)
    for watcher in watchers: wait_for_save(watcher)
    assert_content(path, content)
reader.run("assert m[:] == os.pread(d, 9, 0) == b'old' and os.fstat(d).st_mtime_ns == before.st_mtime_ns")
assert len(json.loads(subprocess.check_output(["pumalo", "log", "--json", B + "/f"]))) == 4
assert not os.path.exists(A + "/.pumalo/watched")`,
		"watch of the newer version": watchPrelude + `
reader = Process().run("d = os.open(path, os.O_RDONLY)")
older_watcher = add_watch(path)
save_file(path, b"second"); wait_for_save(older_watcher)
watcher = add_watch(path)
reader.run("os.close(d)")
save_file(path, b"third"); wait_for_save(watcher)`,
		"append after a remote save": watchPrelude + `
reader = Process().run("d = os.open(path, os.O_RDONLY)")
watcher = add_watch(path)
save_file(B + "/f", b"remote")
Process().run("d = os.open(path, os.O_WRONLY | os.O_APPEND); os.write(d, b'+'); os.close(d)")
wait_for_save(watcher)`,
		"rename after a remote save": watchPrelude + `
reader = Process().run("d = os.open(path, os.O_RDONLY)")
watcher = add_watch(path)
save_file(B + "/f", b"remote")
Process().run("write_file(path + '.tmp', b'new'); os.rename(path + '.tmp', path)")
wait_for_save(watcher)`,
	})
}
